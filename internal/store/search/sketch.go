package search

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Sketch is an embedding's direction in a byte for each dimension. It bounds a
// score from above at a fraction of the cost, so an exact search need fetch only
// the few embeddings that might be among the best.
type Sketch struct {
	ID    uint64
	codes []int8
	unit  float32 // what a code of one stands for
	slack float32 // the length of what rounding lost
	next  *Sketch // of the record's next embedding
}

// NewSketch sketches a record's embeddings, which have passed their check.
func NewSketch(id uint64, v memory.Vector) (s Sketch) {
	for part := range v.Parts() {
		if s.codes != nil {
			s.next = new(s)
		}
		codes, unit, slack := quantize[int8](part, math.MaxInt8)
		s = Sketch{id, codes, float32(unit), float32(slack), s.next}
	}
	return s
}

// SketchBytes is the memory that a sketch takes.
func SketchBytes(dimensions int) int { return 56 + dimensions }

// A Sketchbook has the sketches of a set of records, and perhaps of some that have
// since left it. Copies share All, which is never changed in place.
type Sketchbook struct {
	All     []Sketch // highest id first
	Bytes   int
	Through uint64 // no record up to this id lacks a sketch

	// The owner's epoch and the time, when it last held no others.
	Epoch     uint64
	CheckedAt memory.Time
}

// Replace sorts the sketches and makes them the book's.
func (b *Sketchbook) Replace(all []Sketch) {
	slices.SortFunc(all, func(a, b Sketch) int { return cmp.Compare(b.ID, a.ID) })
	b.All, b.Bytes = all, 0
	for i := range all {
		for s := &all[i]; s != nil; s = s.next {
			b.Bytes += SketchBytes(len(s.codes))
		}
	}
}

// quantize rounds v's direction to multiples of a unit, up to the top one.
func quantize[Code int8 | int16](v memory.Vector, top int) (codes []Code, unit, slack float64) {
	var squares, largest float64
	for i := range v.Dimensions() {
		x := float64(v.At(i))
		if squares += x * x; math.Abs(x) > largest {
			largest = math.Abs(x)
		}
	}
	codes = make([]Code, v.Dimensions())
	perUnit := float64(top) / largest
	for i := range codes {
		x := float64(v.At(i)) * perUnit
		rounded := math.RoundToEven(x)
		codes[i], slack = Code(rounded), slack+(x-rounded)*(x-rounded)
	}
	unit = 1 / perUnit / math.Sqrt(squares)
	return codes, unit, math.Sqrt(slack) * unit
}

// A Sieve holds records back from a Nearest, each under the highest score that it can have.
type Sieve struct {
	held    bounds
	misfits []uint64 // of other dimensions than the query
}

// NewSieve holds the records that have these sketches.
func NewSieve(query memory.Vector, sketches []Sketch) *Sieve {
	// The sum of the products must fit in 32 bits.
	codes, unit, slack := quantize[int16](query, min(math.MaxInt16, math.MaxInt32/math.MaxInt8/query.Dimensions()))
	held := make(bounds, 0, len(sketches))
	var misfits []uint64
	for i := range sketches {
		if len(sketches[i].codes) != len(codes) {
			misfits = append(misfits, sketches[i].ID)
			continue
		}
		bound := math.Inf(-1)
		for s := &sketches[i]; s != nil; s = s.next {
			const rounding = 1e-5 // far more than these floats lose
			estimate, lost := float64(dotCodes(codes, s.codes))*unit*float64(s.unit), float64(s.slack)
			bound = max(bound, estimate+lost+slack*(1+lost)+rounding)
		}
		held = append(held, Hit{sketches[i].ID, bound})
	}
	return &Sieve{held, misfits}
}

// Release offers the records that were held, most promising first, until no other
// can be among the best. A record that is no longer wanted has a nil embedding.
func (s *Sieve) Release(to *Nearest, embedding func(id uint64) memory.Vector) {
	for i := 0; i < len(s.misfits) && to.misfit == 0; i++ { // one that is still wanted tells enough
		to.Offer(s.misfits[i], embedding(s.misfits[i]))
	}
	for heap.Init(&s.held); len(s.held) > 0; heap.Pop(&s.held) {
		next := s.held[0]
		if best := to.Best(); len(best) == to.top.keep && next.Score < best[len(best)-1].Score {
			return
		}
		to.Offer(next.ID, embedding(next.ID))
	}
}

func dotCodes(query []int16, codes []int8) int32 {
	sum, done := startDotCodes(query, codes)
	for i := done; i < len(query); i++ {
		sum += int32(query[i]) * int32(codes[i])
	}
	return sum
}

// bounds is a heap with the highest score on top.
type bounds []Hit

func (b *bounds) Len() int           { return len(*b) }
func (b *bounds) Less(i, j int) bool { return (*b)[i].Score > (*b)[j].Score }
func (b *bounds) Swap(i, j int)      { (*b)[i], (*b)[j] = (*b)[j], (*b)[i] }
func (b *bounds) Push(hit any)       { *b = append(*b, hit.(Hit)) }
func (b *bounds) Pop() any           { *b = (*b)[:len(*b)-1]; return nil }
