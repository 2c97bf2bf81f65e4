package index

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/store/search"
)

// A ranker is one search of a View. Its hits have records' numbers for ids, which sort as their revisions do.
type ranker struct {
	*View
	Ranking
	scratch

	nearest *search.Nearest
	fetched map[int]float64 // exact cosines
	scanned []float64       // likewise, of the last records
}

type scratch struct {
	text     []float64 // by record; zero but for the matches
	matches  []uint32
	postings []posting
	bounds   []bounds // by record
}

// bounds enclose a score.
type bounds struct{ low, high float64 }

var unranked = bounds{search.NoCosine, search.NoCosine}

var spareRankers = sync.Pool{New: func() any { return new(ranker) }}

func takeRanker(v *View) *ranker {
	r := spareRankers.Get().(*ranker)
	r.View, r.fetched = v, map[int]float64{}
	return r
}

func (r *ranker) release() {
	for _, record := range r.matches {
		r.text[record] = 0
	}
	r.matches = r.matches[:0]
	*r = ranker{scratch: r.scratch}
	spareRankers.Put(r)
}

func (r *ranker) weigh(score float64, record int) float64 {
	return r.Decay.Weigh(score, r.times[record].Updated)
}

// best returns the records with the highest scores, once those are weighed. It works out only those that their bounds leave a chance.
func (r *ranker) best(keep int, score func(record int) float64) []search.Hit {
	var hopeful []search.Hit
	assured := search.Leaders{Keep: keep}
	for record, b := range slices.Backward(r.bounds) {
		if assured.Beat(b.high) || b == unranked {
			continue
		}
		if high := r.weigh(b.high, record); !assured.Beat(high) {
			hopeful = append(hopeful, search.Hit{ID: uint64(record), Score: high})
			assured.Offer(search.Hit{ID: uint64(record), Score: r.weigh(b.low, record)})
		}
	}
	assured.Best()
	hopeful = slices.DeleteFunc(hopeful, func(h search.Hit) bool { return assured.Beat(h.Score) })
	slices.SortFunc(hopeful, search.ByRank)

	top := search.Leaders{Keep: keep}
	for i, h := range hopeful {
		if i >= keep && (i-keep)%(1+keep/8) == 0 {
			top.Best()
		}
		if top.Beat(h.Score) || !r.source.Allows(0) {
			break
		}
		if h.Score = r.weigh(score(int(h.ID)), int(h.ID)); h.Score != unranked.high {
			top.Offer(h)
		}
	}
	return top.Best()
}

// fetchBytes is what the look-up of one embedding counts for.
const fetchBytes = 8 << 10

// cosine returns a record's exact one. If the bounds tell too few apart, it turns from look-ups to a scan.
func (r *ranker) cosine(record int) float64 {
	if len(r.scanned) < r.len() && len(r.fetched) > 128+r.len()/rowsPerLookup {
		r.scanCosines(0)
	}
	if at := record - (r.len() - len(r.scanned)); at >= 0 {
		return r.scanned[at]
	}
	cosine, known := r.fetched[record]
	if !known && r.source.Allows(fetchBytes) {
		cosine = r.nearest.Cosine(r.source.Embedding(r.revisions[record]))
		r.fetched[record] = cosine
	}
	return cosine
}

// scanCosines works out those of the records from a number on.
func (r *ranker) scanCosines(from int) {
	r.scanned = slices.Repeat([]float64{search.NoCosine}, r.len()-from)
	for revision, embedding := range r.source.Embeddings(r.span(from, r.len())) {
		if record, ok := r.find(revision); ok {
			r.scanned[record-from] = r.nearest.Cosine(embedding)
		}
	}
	r.Misfit = cmp.Or(r.nearest.Misfit(), r.Misfit)
}

// bestFused needs the scores by text, and the bounds of the cosines.
func (r *ranker) bestFused(keep int) []search.Hit {
	bestText := 0.0
	for _, record := range r.matches {
		bestText = max(bestText, r.text[record])
	}
	r.Scale.LearnText(bestText)
	r.learnCosines()
	for record, b := range r.bounds {
		if text := r.text[record]; b != unranked || text > 0 {
			r.bounds[record] = bounds{r.Scale.Fused(text, b.low), r.Scale.Fused(text, b.high)}
		}
	}
	return r.best(keep, func(record int) float64 {
		if b := r.bounds[record]; b.low == b.high {
			return b.low
		}
		return r.Scale.Fused(r.text[record], r.cosine(record))
	})
}

// learnCosines finds the nearest and the farthest, among the records that no other is sure to pass.
func (r *ranker) learnCosines() {
	nearest, farthest := -1.0, 1.0
	for _, b := range r.bounds {
		if b.low > nearest {
			nearest = b.low
		}
		if b.high < farthest && b != unranked {
			farthest = b.high
		}
	}
	for record, b := range r.bounds {
		if (b.high > nearest || b.low < farthest) && b != unranked {
			if cosine := r.cosine(record); cosine != search.NoCosine {
				nearest, farthest = max(nearest, cosine), min(farthest, cosine)
			}
		}
	}
	if nearest >= farthest {
		r.Scale.LearnCosines(nearest, farthest)
	}
}
