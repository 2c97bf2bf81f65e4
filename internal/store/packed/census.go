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
	lapsed  map[uint32]int64 // those of them in links that only wait to be dropped
	cost    map[uint32]int64 // the most that emptying each would append
	total   int64
	weights []weight

	empty   []uint32 // the segments that have no live value
	victims []uint32 // those that are to be emptied next
	wipes   []*wipe  // for a Scrub that has no victims left
	more    bool     // and others after them
}

const (
	// Segments may have one byte of garbage for so many that are live.
	livePerGarbage = 12
	// The emptier a segment is, the less it costs to move. So a disk with ample room has one more for so many,
	// within a part of what it can spare.
	livePerSlack, sparePerSlack = 4, 8
	// While a mass erase is written back, they may gain one more for so many.
	livePerRewritten = 4
	// One move appends no more than these parts of the live bytes, and of the disk's free space.
	moveOfLive, moveOfFree = 16, 4
	// The wipes of one census are of about so many values at most, which it holds in memory.
	maxWipedValues = 256 << 10
)

func (j *Job) takeCensus(keys kv.Reader) error {
	c, a := &census{live: map[uint32]int64{}, lapsed: map[uint32]int64{}, cost: map[uint32]int64{}}, &j.store.appender
	for key, value := range keys.Scan(layout.RootsFrom(memory.Hash{})) {
		var r root
		if err := r.decode(key, value); err != nil {
			return err
		}
		if c.count(&r); len(r.links) > 0 {
			c.countLinks(r.links, j.now(layout.PlaceIn(key)))
		}
		c.weights = append(c.weights, weight{layout.PlaceIn(key).Point(), c.total})
	}
	for segment, live := range c.live {
		if a.sizes[segment] < live && !j.store.numbers.arriving(segment) {
			return fmt.Errorf("%w: segment %08x is missing or cut short", kv.ErrCorrupt, segment)
		}
	}
	room := int64(min(uint64(max(c.total/moveOfLive, a.limit)), j.store.keys.Free()/moveOfFree))
	if j.cursor.thorough {
		j.chooseForScrub(c, keys, room)
	} else {
		allowed := c.total / livePerGarbage
		if j.rekeying {
			allowed += int64(min(uint64(c.total), j.store.Spare()/2))
		} else if j.ample {
			allowed += int64(min(uint64(c.total)/livePerSlack, j.store.Spare()/sparePerSlack))
		}
		c.choose(a.sizes, room, func(_ uint32, garbage int64) bool { return garbage > allowed })
	}
	for _, segment := range slices.Concat(c.empty, c.victims) {
		a.seal(segment)
	}
	a.limit, j.census = j.store.segmentLimit(c.total), c
	return nil
}

func (r *root) decode(key, value []byte) error {
	if err := codec.Decode(value, r); err != nil {
		return fmt.Errorf("%w: the root of place %s: %w", kv.ErrCorrupt, layout.PlaceIn(key), err)
	}
	return nil
}

// countLinks takes those that have lapsed for garbage, since moving them costs nothing.
func (c *census) countLinks(all links, now memory.Time) {
	for l := range all.all() {
		segment, bytes := l.at.segment, int64(l.at.size)
		if c.live[segment] += bytes; l.lapsed(now) {
			c.lapsed[segment] += bytes
		} else {
			c.cost[segment], c.total = c.cost[segment]+bytes, c.total+bytes
		}
	}
}

// count leaves out the links.
func (c *census) count(r *root) {
	unlinked := root{recent: r.recent, head: r.head, shares: r.shares}
	unlinked.eachShare(func(segment uint32, bytes int64) {
		c.live[segment], c.total = c.live[segment]+bytes, c.total+bytes
		if c.cost[segment] += bytes; segment != r.head.segment && segment != r.recent.segment {
			c.cost[segment] += int64(r.head.size + r.recent.size) // a page cannot move without them
		}
	})
}

// chooseForScrub has an owed segment wiped, unless emptying it is needed or cheaper. Wipes come
// last, since moves leave more dead values. They free little, so a disk that is short of room has none.
func (j *Job) chooseForScrub(c *census, keys kv.Reader, room int64) {
	sizes := j.store.appender.sizes
	mayWipe := j.newForms && j.store.Spare() > uint64(c.total/livePerGarbage)
	if j.owed == nil {
		j.owed = map[uint32]bool{}
		for segment, size := range sizes {
			if c.live[segment] < size && (!mayWipe || c.live[segment]+wipedIn(keys, segment) != size) {
				j.owed[segment] = true
			}
		}
	}
	values, left := 0, false
	c.choose(sizes, room, func(segment uint32, _ int64) bool {
		if !j.owed[segment] {
			return false
		}
		if mostlyDead := 2*c.live[segment] < sizes[segment]; !mayWipe || mostlyDead {
			return true
		}
		w := accountFor(keys, segment, sizes[segment], c.live[segment])
		// Each stretch costs the blocks at its two ends.
		if w == nil || int64(len(w.stretches())*j.store.sizes.page/2) >= c.cost[segment] {
			return true
		}
		if left = true; values < maxWipedValues {
			w.pins = j.pins
			c.wipes, values = append(c.wipes, w), values+len(w.values)
		}
		return false
	})
	if c.more = c.more || left; len(c.victims) > 0 {
		c.wipes = nil
	}
}

// choose goes from the emptiest segment on, and takes those that are wanted, given the garbage
// that is left. It stops when its room is used up, but takes at least one.
func (c *census) choose(sizes map[uint32]int64, room int64, wanted func(segment uint32, garbage int64) bool) {
	garbage := -c.total
	for _, size := range sizes {
		garbage += size
	}
	needed := func(segment uint32) int64 { return c.live[segment] - c.lapsed[segment] }
	fullness := func(segment uint32) float64 { return float64(needed(segment)) / float64(max(sizes[segment], 1)) }
	for _, segment := range slices.SortedFunc(maps.Keys(sizes), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(fullness(a), fullness(b)), cmp.Compare(a, b))
	}) {
		switch {
		case c.live[segment] == 0:
			c.empty = append(c.empty, segment)
		case !wanted(segment, garbage):
			continue
		case len(c.victims) == 0 || !c.more && c.cost[segment] <= room:
			c.victims, room = append(c.victims, segment), room-c.cost[segment]
		default:
			c.more = true
		}
		garbage -= sizes[segment] - needed(segment)
	}
	slices.Sort(c.victims)
}

// weights knows how many bytes the owners in a range have in segments. It is safe for concurrent use.
type weights struct {
	mu      sync.Mutex
	counted []weight // by the last census: each has the bytes of all owners up to its own
	since   []weight // each has how much one owner has grown
	dearest int64
}

type weight struct {
	point uint32
	bytes int64
}

func (w *weights) follow(job *Job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since = append(w.since, job.grown...); job.census != nil {
		w.counted, w.since, w.dearest = job.census.weights, nil, 0
		for _, cost := range job.census.cost {
			w.dearest = max(w.dearest, cost)
		}
	}
}

// dearestMove returns the most that emptying one segment would append.
func (w *weights) dearestMove() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint64(w.dearest)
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
