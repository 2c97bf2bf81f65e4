package outcomes

import (
	"bytes"
	"container/heap"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A View is the outcomes of one moment, for state hashes and snapshots. It is for one goroutine at a time.
type View struct {
	windows []windowView

	// Those read a span in many short scans, and opening every run for each would cost most.
	cursors cursors
	resumes kv.Span
}

type windowView struct {
	number uint64
	tenancy
	runs   []run   // of which only the ends may be read
	tables []table // without their indexes
}

// View returns them as of now. It goes with a snapshot of the keys that is taken after it, and before the next Commit.
func (s *Store) View() *View {
	s.mu.RLock()
	defer s.mu.RUnlock()
	v := new(View)
	for _, w := range s.windows {
		seen := windowView{number: w.number, tenancy: w.tenancy, runs: w.runs}
		for _, t := range w.tables {
			seen.tables = append(seen.tables, table{pairs: t.pairs, end: t.end})
		}
		v.windows = append(v.windows, seen)
	}
	return v
}

// Scan yields the pairs in a span of one window. Among them are those that lie in the keys as they are, as a snapshot has brought them.
func (v *View) Scan(keys kv.Reader, span kv.Span, yield func(key, value []byte) bool) (err error) {
	if !bytes.Equal(span.Start, v.resumes.Start) || !bytes.Equal(span.End, v.resumes.End) {
		err = v.open(keys, span)
	}
	v.resumes = kv.Span{}
	offer := func(key, value []byte) bool {
		more := yield(key, value)
		if !more {
			v.resumes = kv.Span{Start: bytes.Clone(key), End: span.End}
		}
		return more
	}
	offerAllBefore := func(end []byte) bool {
		for err == nil && len(v.cursors) > 0 && bytes.Compare(v.cursors[0].key, end) < 0 {
			c := v.cursors[0]
			if !c.tenancy.hides(c.end, c.key) && !offer(c.key, c.value) {
				return false
			}
			if err = c.next(keys); c.key == nil {
				heap.Pop(&v.cursors)
			} else {
				heap.Fix(&v.cursors, 0)
			}
		}
		return err == nil
	}
	for key, value := range keys.Scan(span) {
		if !offerAllBefore(key) || !offer(key, value) {
			return err
		}
	}
	offerAllBefore(span.End)
	return err
}

func (v *View) open(keys kv.Reader, span kv.Span) error {
	v.cursors = nil
	number, _ := layout.DatedWindowIn(span.Start)
	i := slices.IndexFunc(v.windows, func(w windowView) bool { return w.number == number })
	if i < 0 {
		return nil
	}
	w := &v.windows[i]
	for i := range w.runs {
		v.cursors = append(v.cursors, &cursor{end: w.runs[i].end, blocks: layout.OutcomeBlock(number, w.runs[i].end, nil)})
	}
	for _, t := range w.tables {
		c := &cursor{end: t.end}
		for key, value := range t.pairs.sorted(span) {
			c.rest = c.rest.with(key, value)
		}
		v.cursors = append(v.cursors, c)
	}
	for _, c := range v.cursors {
		c.tenancy = &w.tenancy
		if err := c.seek(keys, span.Start); err != nil {
			return err
		}
	}
	v.cursors = slices.DeleteFunc(v.cursors, func(c *cursor) bool { return c.key == nil })
	heap.Init(&v.cursors)
	return nil
}

// A cursor goes through a run, or a sorted table.
type cursor struct {
	key, value []byte // nil at the end
	rest       pairs  // of their block
	blocks     []byte // the prefix of a run's
	end        uint64
	tenancy    *tenancy
}

func (c *cursor) seek(keys kv.Reader, from []byte) error {
	if c.blocks != nil {
		for _, block := range keys.Scan(layout.OutcomeBlocksFrom(c.blocks, from)) {
			c.rest = bytes.Clone(block)
			break
		}
	}
	for len(c.rest) > 0 {
		if err := c.step(); err != nil || bytes.Compare(c.key, from) >= 0 {
			return err
		}
	}
	c.key, c.value = nil, nil
	return nil
}

func (c *cursor) step() error {
	if c.key, c.value, c.rest = c.rest.cut(); c.key == nil {
		return errDamaged
	}
	return nil
}

func (c *cursor) next(keys kv.Reader) error {
	if len(c.rest) == 0 {
		return c.seek(keys, append(c.key, 0))
	}
	return c.step()
}

// cursors implement heap.Interface.
type cursors []*cursor

func (h *cursors) Len() int           { return len(*h) }
func (h *cursors) Less(i, j int) bool { return bytes.Compare((*h)[i].key, (*h)[j].key) < 0 }
func (h *cursors) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursors) Push(c any)         { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}
