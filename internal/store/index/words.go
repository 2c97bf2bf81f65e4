package index

import (
	"slices"

	"github.com/lanternway/lethe/internal/store/search"
)

// words is the column of the records' text.
type words struct {
	lengths []uint32 // of each record that it covers
	total   int      // of those that live
	runs    []*run   // a record is in one
}

func (w *words) covers() int { return len(w.lengths) }

func (w *words) bytes() int { return 4*cap(w.lengths) + bytesOf(w.runs) }

func (w *words) forget(record int) {
	if record < w.covers() {
		w.total -= int(w.lengths[record])
	}
}

// mergedBytes bounds the time that a search spends on merging runs.
const mergedBytes = 256 << 10

// push adds a run, and merges those of like size, so that small ones stay few.
func (w *words) push(next *run, pace search.Pace) {
	runs := w.runs
	for ; len(runs) > 0; runs = runs[:len(runs)-1] {
		last := runs[len(runs)-1]
		if last.bytes() > 2*next.bytes() || last.bytes()+next.bytes() > mergedBytes || !pace.Allows(last.bytes()+next.bytes()) {
			break
		}
		next = merge(last, next)
	}
	w.runs = append(slices.Clip(runs), next)
}

func (w *words) compacted(old *catalog, numbers []uint32) words {
	kept := words{lengths: ofLive(old, w.lengths), total: w.total}
	for _, r := range w.runs {
		if r = r.renumbered(old, numbers); len(r.terms) > 0 {
			kept.push(r, nil)
		}
	}
	return kept
}

// splitWeight is how much more it costs to split text than to pass over it.
const splitWeight = 8

// split returns the words of the records from one number up to before another, as a column
// of its own whose lengths begin at the first. It gives up once that no longer fits.
func (v *View) split(splitter *search.Splitter, from, to int, fits func(bytes int) bool) (w words, ok bool) {
	sorter := takeSorter()
	defer sorter.release()
	w.lengths = make([]uint32, to-from)
	for revision, value := range v.source.Values(v.span(from, to)) {
		record, ok := v.find(revision)
		if !ok || !v.source.Allows(splitWeight*len(value)) {
			continue
		}
		terms, length := splitter.Split(value)
		w.lengths[record-from], w.total = length, w.total+int(length)
		if sorter.add(uint32(record), terms); sorter.full() {
			if w.runs = append(w.runs, sorter.seal()); !fits(w.bytes()) {
				return w, false
			}
		}
	}
	w.runs = append(w.runs, sorter.seal())
	return w, fits(w.bytes()) && v.source.Allows(0)
}

func (u *update) extendWords(to int) bool {
	w, fits := u.words, func(bytes int) bool { return u.insist(&u.index.lacks.words, bytes) }
	if !fits(0) {
		return false
	}
	more, ok := u.split(search.NewSplitter(u.source.Allows, ""), w.covers(), to, fits)
	if !ok {
		return false
	}
	for _, r := range more.runs {
		w.push(r, u.source.Allows)
	}
	if ok = u.source.Allows(0); ok {
		u.words = words{append(w.lengths, more.lengths...), w.total + more.total, w.runs}
	}
	return ok
}

// scoreText gives each record that matches its BM25. It reports false if the records that the column does not cover have too many matches.
func (r *ranker) scoreText(query string) bool {
	if !r.source.Allows(r.len() / 4) {
		return false
	}
	w, terms := &r.words, search.Terms(query)
	var rest words
	if w.covers() < r.len() {
		var ok bool
		fits := func(bytes int) bool { return bytes <= r.catalog.bytes()+1<<20 }
		if rest, ok = r.split(search.NewSplitter(r.source.Allows, query), w.covers(), r.len(), fits); !ok {
			return false
		}
	}
	runs, total, holders := slices.Concat(w.runs, rest.runs), w.total+rest.total, make([]int, len(terms))
	meanLength := float64(total) / float64(r.live)
	r.text = slices.Grow(r.text[:0], r.len())[:r.len()]
	for i, term := range terms {
		most := 0
		for _, run := range runs {
			most += run.mostHolders(term)
		}
		if !r.source.Allows(64*len(runs) + 8*min(most, r.len())) { // first, since a brief search holds up its connection
			return false
		}
		r.postings = r.postings[:0]
		for _, run := range runs {
			r.postings = run.appendLive(r.postings, term, &r.catalog)
		}
		holders[i] = len(r.postings)
		rarity := search.Rarity(holders[i], r.live)
		for _, p := range r.postings {
			if r.text[p.record] == 0 {
				r.matches = append(r.matches, p.record)
			}
			lengths, at := w.lengths, int(p.record)
			if at >= len(lengths) {
				lengths, at = rest.lengths, at-len(lengths)
			}
			r.text[p.record] += search.TermScore(rarity, meanLength, p.count, lengths[at])
		}
	}
	r.Scale.LearnWords(r.live, total, holders)
	return true
}

func (r *ranker) bestByText(keep int) []search.Hit {
	top := search.Leaders{Keep: keep}
	for _, record := range slices.Backward(r.matches) { // the newer first, so that few older ones need weighing
		if score := r.text[record]; !top.Beat(score) {
			top.Offer(search.Hit{ID: uint64(record), Score: r.weigh(score, int(record))})
		}
	}
	return top.Best()
}
