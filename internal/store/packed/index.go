package packed

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An index leads from terms to an owner's pages. A page has a posting for each row's name,
// and for the newest of its rows under each namespace.
//
// Most owners have all postings in their head. A large one has them in parts, which are
// stored like pages, and its head has only the latest changes. Adding a posting and taking it
// out are the same change: it counts if it is in the head or in a part, but not in both.
type index struct {
	latest postings
	parts  partTable
}

// A posting is a term and an inverted revision, and sorts as its bytes do.
type posting [postingBytes]byte

const postingBytes = 12

func postingOf(t term, revision uint64) (p posting) {
	binary.BigEndian.PutUint32(p[:], uint32(t))
	binary.BigEndian.PutUint64(p[4:], ^revision)
	return p
}

func (p posting) compare(other posting) int {
	big := binary.BigEndian
	if a, b := big.Uint64(p[:]), big.Uint64(other[:]); a != b {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(big.Uint32(p[8:]), big.Uint32(other[8:]))
}

func (p posting) term() term { return term(binary.BigEndian.Uint32(p[:])) }

// revisionFor returns the posting's revision if it has the term, and otherwise zero.
func (p posting) revisionFor(t term) uint64 {
	if p.term() != t {
		return 0
	}
	return ^binary.BigEndian.Uint64(p[4:])
}

// noPosting sorts after all others.
var noPosting = postingOf(^term(0), 0)

// postingsOf returns those of a page, each once. Bodies have no names.
func postingsOf(place memory.Hash, page []entry) []posting {
	if len(page) == 0 || isBody(page[0].Revision) {
		return nil
	}
	var last memory.Namespace
	all, seen := make([]posting, 0, len(page)+4), map[memory.Namespace]bool{}
	for _, e := range slices.Backward(page) {
		own := len(all)
		all = append(all, postingOf(e.name, e.Revision))
		ns := nameIn(e.Bytes).Namespace
		if ns == last {
			continue
		}
		last = ns
		for prefix := range ns.Prefixes() {
			if seen[prefix] {
				continue
			}
			seen[prefix] = true
			if p := postingOf(spaceTerm(place, prefix), e.Revision); !slices.Contains(all[own:], p) { // two terms may be equal
				all = append(all, p)
			}
		}
	}
	return all
}

// postings are sorted.
type postings []byte

func (ps postings) len() int { return len(ps) / postingBytes }

func (ps postings) at(i int) posting {
	if i == ps.len() {
		return noPosting
	}
	return posting(ps[i*postingBytes:])
}

// before counts those that sort before p. Terms are hashes, so it begins where p should be, and
// waits for memory once or twice in place of ten times.
func (ps postings) before(p posting) int {
	reached := func(i int) bool { return ps.at(i).compare(p) >= 0 }
	lo := ps.guess(p.term())
	hi := lo
	for step := 4; lo > 0 && reached(lo-1); step *= 2 {
		lo, hi = max(lo-step, 0), lo-1
	}
	for step := 4; !reached(hi); step *= 2 {
		lo, hi = hi+1, min(hi+step, ps.len())
	}
	return lo + sort.Search(hi-lo, func(i int) bool { return reached(lo + i) })
}

func (ps postings) from(first posting) postings { return ps[ps.before(first)*postingBytes:] }

// sharedWith counts the postings of a term with which both begin.
func (ps postings) sharedWith(other postings, t term) (n int) {
	for n < min(ps.len(), other.len()) && ps.at(n) == other.at(n) && ps.at(n).term() == t {
		n++
	}
	return n
}

func (ps postings) guess(t term) (at int) {
	if len(ps) == 0 {
		return 0
	}
	last := ps.len() - 1
	width := max(int64(ps.at(last).term())-int64(ps.at(0).term()), 1)
	for range 2 {
		at = min(max(at+int((int64(t)-int64(ps.at(at).term()))*int64(last)/width), 0), last)
	}
	return at
}

// toggled returns the postings that are in one of the two, but not in both.
func (ps postings) toggled(changes postings) postings {
	out := make(postings, 0, len(ps)+len(changes))
	for i := range changes.len() {
		change := changes.at(i)
		n := ps.before(change) * postingBytes
		if out, ps = append(out, ps[:n]...), ps[n:]; ps.at(0) == change {
			ps = ps[postingBytes:]
		} else {
			out = append(out, change[:]...)
		}
	}
	return append(out, ps...)
}

// netOf sorts changes, and leaves out those that cancel each other.
func netOf(changes []posting) (net postings) {
	for _, change := range sortedPostings(changes) {
		if n := net.len(); n > 0 && net.at(n-1) == change {
			net = net[:len(net)-postingBytes]
		} else {
			net = append(net, change[:]...)
		}
	}
	return net
}

// sortedPostings first deals them out by their terms, which are hashes. That leaves little to compare.
func sortedPostings(all []posting) []posting {
	width := min(bits.Len(uint(len(all))), 16)
	bucketOf := func(p posting) uint64 { return uint64(p.term()) >> (32 - width) }
	starts := make([]int32, 1<<width+1)
	for _, p := range all {
		starts[bucketOf(p)]++
	}
	for i := range 1 << width {
		starts[i+1] += starts[i]
	}
	sorted := make([]posting, len(all))
	for _, p := range all {
		start := &starts[bucketOf(p)] // it is the bucket's end until that is full
		*start--
		sorted[*start] = p
	}
	for i := range 1 << width {
		if bucket := sorted[starts[i]:starts[i+1]]; len(bucket) > 1 {
			slices.SortFunc(bucket, posting.compare)
		}
	}
	return sorted
}

// A partTable has the first posting and the extent of each part, in order.
type partTable []byte

const partRefBytes = postingBytes + extentBytes

func (t partTable) len() int        { return len(t) / partRefBytes }
func (t partTable) at(i int) extent { return extentAt(t[i*partRefBytes+postingBytes:]) }

func (t partTable) first(i int) posting {
	if i >= t.len() {
		return noPosting
	}
	return posting(t[i*partRefBytes:])
}

func (t partTable) with(first posting, at extent) partTable {
	return at.appendTo(append(t, first[:]...))
}

// posted returns the highest revision up to a bound that has a posting for a term, or zero. If that is not above
// a floor, it may return any between the two: after a re-key or an erase, thousands in a row can cancel each other.
func (o *owner) posted(t term, upTo, floor uint64) uint64 {
	for upTo > floor {
		first := postingOf(t, upTo)
		latest, stored := o.head.index.latest.from(first), o.storedFrom(first)
		cancelled := latest.sharedWith(stored, t)
		if cancelled == 0 {
			return max(latest.at(0).revisionFor(t), stored.at(0).revisionFor(t))
		}
		upTo = latest.at(cancelled-1).revisionFor(t) - 1
	}
	return upTo
}

// storedFrom returns the first of the parts' postings from one on, and those after it that are at hand.
func (o *owner) storedFrom(first posting) postings {
	parts := o.head.index.parts
	next := sort.Search(parts.len(), func(i int) bool { return parts.first(i).compare(first) >= 0 })
	if next > 0 {
		if rest := o.part(parts.at(next - 1)).from(first); len(rest) > 0 {
			return rest
		}
	}
	if next == parts.len() {
		return nil
	}
	return postings(parts[next*partRefBytes:][:postingBytes])
}
