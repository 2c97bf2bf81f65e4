package index

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lethe/internal/store/search"
)

// A posting says how often a record has a term.
type posting struct{ record, count uint32 }

// A run has the postings of some records, by term. Each is a varint of how far its record is from that
// of the one before, with a bit that says whether a count above one follows.
type run struct {
	terms []search.Term // sorted
	ends  []uint32      // of each one's postings
	data  []byte
}

func (r *run) bytes() int { return 80 + 12*len(r.terms) + len(r.data) }

func bytesOf(runs []*run) (bytes int) {
	for _, r := range runs {
		bytes += r.bytes()
	}
	return bytes
}

// add takes a term above all that it has.
func (r *run) add(term search.Term, postings []posting) {
	last := int64(0)
	for _, p := range postings {
		if step := 2 * (int64(p.record) - last); p.count == 1 {
			r.data = binary.AppendVarint(r.data, step)
		} else {
			r.data = binary.AppendUvarint(binary.AppendVarint(r.data, step+1), uint64(p.count))
		}
		last = int64(p.record)
	}
	if len(postings) > 0 {
		r.terms, r.ends = append(r.terms, term), append(r.ends, uint32(len(r.data)))
	}
}

// trimmed returns a copy that takes no more memory than it needs.
func (r *run) trimmed() *run {
	return &run{slices.Clone(r.terms), slices.Clone(r.ends), slices.Clone(r.data)}
}

func (r *run) appendLive(to []posting, term search.Term, in *catalog) []posting {
	if i, found := slices.BinarySearch(r.terms, term); found {
		return r.appendAt(to, i, in)
	}
	return to
}

// mostHolders unpacks nothing. A posting takes a byte at least.
func (r *run) mostHolders(term search.Term) int {
	if i, found := slices.BinarySearch(r.terms, term); found {
		return len(r.packedAt(i))
	}
	return 0
}

func (r *run) packedAt(i int) []byte {
	if i == 0 {
		return r.data[:r.ends[0]]
	}
	return r.data[r.ends[i-1]:r.ends[i]]
}

func (r *run) appendAt(to []posting, i int, in *catalog) []posting {
	data, record := r.packedAt(i), int64(0)
	for len(data) > 0 {
		zigzag, size := binary.Uvarint(data) // which is inlined, unlike Varint
		step, count := int64(zigzag>>1)^-int64(zigzag&1), uint64(1)
		if data = data[size:]; step&1 != 0 {
			count, size = binary.Uvarint(data)
			data = data[size:]
		}
		if record += step >> 1; in.lives(int(record)) {
			to = append(to, posting{uint32(record), uint32(count)})
		}
	}
	return to
}

func merge(a, b *run) *run {
	terms := len(a.terms) + len(b.terms)
	merged := run{make([]search.Term, 0, terms), make([]uint32, 0, terms), make([]byte, 0, len(a.data)+len(b.data))}
	var postings []posting
	var all catalog // in which none is dead
	for i, j := 0, 0; i < len(a.terms) || j < len(b.terms); postings = postings[:0] {
		inA := j == len(b.terms) || i < len(a.terms) && a.terms[i] <= b.terms[j]
		inB := i == len(a.terms) || j < len(b.terms) && b.terms[j] <= a.terms[i]
		var term search.Term
		if inA {
			term, postings, i = a.terms[i], a.appendAt(postings, i, &all), i+1
		}
		if inB {
			term, postings, j = b.terms[j], b.appendAt(postings, j, &all), j+1
		}
		merged.add(term, postings)
	}
	return merged.trimmed()
}

func (r *run) renumbered(old *catalog, numbers []uint32) *run {
	var kept run
	var postings []posting
	for i, term := range r.terms {
		postings = r.appendAt(postings[:0], i, old)
		for j := range postings {
			postings[j].record = numbers[postings[j].record]
		}
		kept.add(term, postings)
	}
	return kept.trimmed()
}
