package index

import (
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// embeddings is the column of the records' embeddings, in a byte for each dimension. That bounds a
// cosine closely, so a search need fetch only the few embeddings that might be among the best.
type embeddings struct {
	blocks []*block
	covers int
	bytes  int
}

// A block has embeddings of one size. Those of many models share most of their direction, which
// would use up the codes. So each is taken as some length along an axis, and only the rest is rounded.
type block struct {
	axis   []float64 // of length one, or zero
	sum    []float64 // of the directions so far, for the next block's axis; only Open uses it
	parts  []part
	codes  []int8
	lowest uint32 // of its records

	// Parts of an unknown model share the block, since callers who name it and who do not may take turns.
	model string
	named []bool // for each part
}

// A part is one of a record's embeddings, at length one.
type part struct {
	record uint32
	along  float32
	unit   float32 // what a code of one stands for
	slack  float32 // the length of what rounding lost
}

const maxBlockBytes = 512 << 10

func (b *block) bytes() int { return 152 + 16*len(b.axis) + 17*cap(b.parts) + cap(b.codes) }

func newBlock(axis []float64, parts int) *block {
	return &block{axis: axis, parts: make([]part, 0, parts), named: make([]bool, 0, parts), codes: make([]int8, 0, parts*len(axis)), lowest: math.MaxUint32}
}

func (e *embeddings) push(b *block) { e.blocks, e.bytes = append(e.blocks, b), e.bytes+b.bytes() }

// own readies a copy of the column for more embeddings.
func (e *embeddings) own() {
	if e.blocks = slices.Clone(e.blocks); len(e.blocks) > 0 {
		e.blocks[len(e.blocks)-1] = new(*e.blocks[len(e.blocks)-1])
	}
}

// next returns a block with room for an embedding. Each is about a quarter of all before it.
func (e *embeddings) next(dimensions int, model []byte) *block {
	var sum []float64
	if len(e.blocks) > 0 && e.blocks[len(e.blocks)-1].takes(dimensions, model) {
		last := e.blocks[len(e.blocks)-1]
		if sum = last.sum; len(last.parts) < cap(last.parts) {
			return last
		}
	}
	parts, axis, squares := 16, make([]float64, dimensions), 0.0
	if sum != nil {
		parts = max(min(e.bytes/4, maxBlockBytes)/dimensions, 64)
	}
	for _, x := range sum {
		squares += x * x
	}
	for i := 0; i < len(sum) && squares > 1e-6; i++ {
		axis[i] = sum[i] / math.Sqrt(squares)
	}
	b := newBlock(axis, parts)
	b.sum = make([]float64, dimensions)
	copy(b.sum, sum)
	e.push(b)
	return b
}

func (b *block) takes(dimensions int, model []byte) bool {
	sameModel := len(model) == 0 || b.model == "" || b.model == string(model)
	return len(b.axis) == dimensions && sameModel
}

func (b *block) add(record uint32, v memory.Vector, model []byte, rest []float64) {
	if b.model == "" {
		b.model = string(model)
	}
	b.named = append(b.named, len(model) > 0)
	dot, squares := search.Products(b.axis, v)
	scale := 1 / math.Sqrt(squares)
	along, largest := dot*scale, 0.0
	for i, axis := range b.axis {
		x := float64(v.At(i)) * scale
		b.sum[i], rest[i] = b.sum[i]+x, x-along*axis
		if size := math.Abs(rest[i]); size > largest {
			largest = size
		}
	}
	used := len(b.codes)
	b.codes = b.codes[:used+len(b.axis)]
	unit, slack := quantize(b.codes[used:], rest, largest, math.MaxInt8)
	b.parts, b.lowest = append(b.parts, part{record, float32(along), float32(unit), float32(slack)}), min(b.lowest, record)
}

// quantize rounds numbers to multiples of a unit, the largest of them to the top one.
func quantize[Code int8 | int16](codes []Code, numbers []float64, largest float64, top int) (unit, slack float64) {
	unit = max(largest, 1e-9) / float64(top)
	perUnit := 1 / unit
	for i := range codes {
		x := numbers[i] * perUnit
		rounded := math.RoundToEven(x)
		codes[i], slack = Code(rounded), slack+(x-rounded)*(x-rounded)
	}
	return unit, math.Sqrt(slack) * unit
}

// shed drops the last block, and with it any that has a record which the column then no longer covers.
func (e *embeddings) shed() {
	uncovered := func(p part) bool { return int(p.record) >= e.covers }
	for more := true; more; more = len(e.blocks) > 0 && slices.ContainsFunc(e.blocks[len(e.blocks)-1].parts, uncovered) {
		last := e.blocks[len(e.blocks)-1]
		e.blocks, e.bytes, e.covers = e.blocks[:len(e.blocks)-1], e.bytes-last.bytes(), min(e.covers, int(last.lowest))
	}
	e.blocks = slices.Clone(e.blocks)
}

func (e *embeddings) compacted(old *catalog, numbers []uint32) embeddings {
	kept := embeddings{covers: int(numbers[e.covers])}
	for _, b := range e.blocks {
		live := 0
		for _, p := range b.parts {
			live += int(numbers[p.record+1] - numbers[p.record])
		}
		if live == 0 {
			continue
		}
		to := newBlock(b.axis, live)
		to.sum, to.lowest, to.model = b.sum, numbers[b.lowest], b.model
		for i, p := range b.parts {
			if old.lives(int(p.record)) {
				p.record = numbers[p.record]
				to.named = append(to.named, b.named[i])
				to.parts, to.codes = append(to.parts, p), append(to.codes, b.codes[i*len(b.axis):][:len(b.axis)]...)
			}
		}
		kept.push(to)
	}
	return kept
}

func (u *update) extendEmbeddings(to int) bool {
	e, lacks := u.embeddings, &u.index.lacks.embeddings
	if !u.claim(lacks, 0) {
		return false
	}
	e.own()
	var rest []float64
	for revision, embedding := range u.source.Embeddings(u.span(e.covers, to)) {
		record, ok := u.find(revision)
		if !ok {
			continue
		}
		before := e.bytes
		_, model := embedding.Split()
		for v := range embedding.Parts() {
			rest = slices.Grow(rest[:0], v.Dimensions())[:v.Dimensions()]
			e.next(v.Dimensions(), model).add(uint32(record), v, model, rest)
		}
		if e.bytes > before && !u.claim(lacks, e.bytes-u.embeddings.bytes) {
			return false
		}
	}
	if !u.source.Allows(0) {
		return false
	}
	u.embeddings, u.embeddings.covers = e, to
	return true
}

// boundCosines sets each record's bounds to those of its cosine with the query.
func (r *ranker) boundCosines(query memory.Vector) {
	r.nearest = search.NewNearest(query, 0)
	r.bounds = slices.Grow(r.bounds[:0], r.len())[:r.len()]
	for i := range r.bounds {
		r.bounds[i] = unranked
	}
	p := newProbe(query.Floats())
	for _, b := range r.embeddings.blocks {
		if !r.source.Allows(len(b.codes) / 16) {
			return
		}
		if len(b.axis) == p.query.Dimensions() {
			r.boundBlock(b, p)
		} else if slices.ContainsFunc(b.parts, func(p part) bool { return r.lives(int(p.record)) }) {
			r.Misfit = search.Misfit{Dimensions: len(b.axis)}
		}
	}
	if from := r.embeddings.covers; from < r.len() {
		r.scanCosines(from)
		for i, cosine := range r.scanned {
			r.bounds[from+i] = bounds{cosine, cosine}
		}
	}
}

// A probe is a query's embedding at length one, and rounded.
type probe struct {
	query              memory.Vector
	codes              []int16
	scale, unit, slack float64
}

func newProbe(query memory.Vector) *probe {
	numbers, squares, largest := make([]float64, query.Dimensions()), 0.0, 0.0
	for i := range numbers {
		numbers[i] = float64(query.At(i))
		squares += numbers[i] * numbers[i]
	}
	p := &probe{query: query, codes: make([]int16, len(numbers)), scale: 1 / math.Sqrt(squares)}
	for i := range numbers {
		numbers[i] *= p.scale
		largest = max(largest, math.Abs(numbers[i]))
	}
	// The sum of the products must fit in 32 bits.
	p.unit, p.slack = quantize(p.codes, numbers, largest, min(math.MaxInt16, math.MaxInt32/math.MaxInt8/len(numbers)))
	return p
}

func (r *ranker) boundBlock(b *block, q *probe) {
	const rounding = 1e-6 // far more than these floats lose
	along, _ := search.Products(b.axis, q.query)
	along *= q.scale
	otherModel := r.nearest.IsOtherModel(b.model)
	for i, p := range b.parts {
		if !r.lives(int(p.record)) {
			continue
		}
		if otherModel && b.named[i] {
			r.Misfit = search.Misfit{Model: b.model}
			continue
		}
		estimate := along*float64(p.along) + float64(dotCodes(q.codes, b.codes[i*len(q.codes):]))*q.unit*float64(p.unit)
		doubt := float64(p.slack) + q.slack*(1+float64(p.slack)) + rounding
		if to := &r.bounds[p.record]; to.high == unranked.high {
			*to = bounds{estimate - doubt, estimate + doubt}
		} else {
			*to = bounds{max(to.low, estimate-doubt), max(to.high, estimate+doubt)}
		}
	}
}

func dotCodes(query []int16, codes []int8) int32 {
	sum, done := startDotCodes(query, codes)
	for i := done; i < len(query); i++ {
		sum += int32(query[i]) * int32(codes[i])
	}
	return sum
}
