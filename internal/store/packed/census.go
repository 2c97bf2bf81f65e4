package packed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A census adds up what the roots say of each segment. So no count is stored that could go
// wrong, and deleting an owner's root is all that it takes to free its values.
type census struct {
	live    map[uint32]int64 // bytes, by segment
	total   int64
	weights []weight
	// The segments to be emptied and retired.
	victims []uint32
	inUse   bool // some of them have live values
}

// Segments may have one byte of garbage for so many that are live.
const livePerGarbage = 12

func (j *Job) takeCensus(keys kv.Reader) error {
	c, a := &census{live: map[uint32]int64{}}, &j.store.appender
	for key, value := range keys.Scan(layout.RootsFrom(memory.Hash{})) {
		var r root
		if err := codec.Decode(value, &r); err != nil {
			return fmt.Errorf("%w: the root of place %s: %w", kv.ErrCorrupt, layout.PlaceIn(key), err)
		}
		r.eachShare(func(segment uint32, bytes int64) { c.live[segment], c.total = c.live[segment]+bytes, c.total+bytes })
		c.weights = append(c.weights, weight{layout.PlaceIn(key).Point(), c.total})
	}
	for segment, live := range c.live {
		if a.sizes[segment] < live {
			return fmt.Errorf("%w: segment %08x is missing or cut short", kv.ErrCorrupt, segment)
		}
	}
	c.choose(a.sizes, j.cursor.thorough)
	for _, segment := range c.victims {
		a.seal(segment)
	}
	// A large store has larger segments, so that it can keep them all open.
	a.limit, j.census = min(max(int64(j.store.sizes.segment), c.total/512), 1<<30), c
	return nil
}

// choose takes the emptiest segments until there is little garbage left or, if thorough, none.
func (c *census) choose(sizes map[uint32]int64, thorough bool) {
	garbage, allowed := -c.total, c.total/livePerGarbage
	for _, size := range sizes {
		garbage += size
	}
	if thorough {
		allowed = 0
	}
	fullness := func(segment uint32) float64 { return float64(c.live[segment]) / float64(max(sizes[segment], 1)) }
	for _, segment := range slices.SortedFunc(maps.Keys(sizes), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(fullness(a), fullness(b)), cmp.Compare(a, b))
	}) {
		live := c.live[segment]
		if live > 0 && garbage <= allowed {
			break
		}
		c.victims, c.inUse, garbage = append(c.victims, segment), c.inUse || live > 0, garbage-(sizes[segment]-live)
	}
	slices.Sort(c.victims)
}

// weights knows how many bytes the owners in a range have in segments. It is safe for concurrent use.
type weights struct {
	mu      sync.Mutex
	counted []weight // by the last census: each has the bytes of all owners up to its own
	since   []weight // each has how much one owner has grown
}

type weight struct {
	point uint32
	bytes int64
}

func (w *weights) follow(job *Job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since = append(w.since, job.grown...); job.census != nil {
		w.counted, w.since = job.census.weights, nil
	}
}

func (w *weights) of(places wire.Range) uint64 {
	w.mu.Lock()
	counted, since := w.counted, w.since
	w.mu.Unlock()
	below := func(point uint64) int64 {
		if n := sort.Search(len(counted), func(i int) bool { return uint64(counted[i].point) >= point }); n > 0 {
			return counted[n-1].bytes
		}
		return 0
	}
	bytes := below(uint64(places.Last)+1) - below(uint64(places.First))
	for _, grown := range since {
		if places.First <= grown.point && grown.point <= places.Last {
			bytes += grown.bytes
		}
	}
	return uint64(max(bytes, 0))
}
