// Package feed makes one page of the feed of erases out of all shards' ledgers.
//
// The feed is in the order of logged time, and a cursor is the last erase that was shown. A page
// ends at an erase only once every shard has said that it has nothing earlier, and never will.
// So a cursor names no shard, and means the same after any split, move or restore.
package feed

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Page is made in rounds of questions. Its caller asks those of a round in any order, or all
// at once, and hands over each answer. When no question is left, the page is whole.
type Page struct {
	after   wire.ErasureID
	limit   int
	shards  []shard        // by range
	entries []wire.Erasure // sorted and cut to the limit after each round
}

// A shard is known by the first place of its range, which no split changes.
type shard struct {
	places   wire.Range
	answered bool
	more     bool
	through  wire.ErasureID
}

// NewPage takes the shards of any map of the cluster, however old.
func NewPage(shards []wire.Shard, after wire.ErasureID, limit int) *Page {
	p := &Page{after: after, limit: limit, shards: make([]shard, len(shards))}
	for i := range shards {
		p.shards[i].places = shards[i].Range
	}
	return p
}

// Questions returns those of the next round. A poll that finds nothing takes one round, and logs nothing.
func (p *Page) Questions() (questions []wire.Op) {
	slices.SortFunc(p.entries, func(a, b wire.Erasure) int { return a.ID.Compare(b.ID) })
	p.entries = slices.Compact(p.entries)
	p.entries = p.entries[:min(len(p.entries), p.limit)]
	_, end := p.Result()
	cursor := codec.Append(nil, &p.after)
	for _, s := range p.shards {
		op := wire.Op{Kind: wire.ListErasures, Row: wire.RowRef{Place: s.places.FirstPlace()}, Cursor: cursor, Limit: p.limit}
		switch {
		case !s.answered: // twice its share is nearly always enough
			op.Limit = min(p.limit, 2*p.limit/len(p.shards)+8)
		case s.more && len(p.entries) < p.limit:
		case s.through.Compare(end) < 0:
			op.ErasedAt = end.Time // which an idle shard must log first
		default:
			continue
		}
		questions = append(questions, op)
	}
	return questions
}

var errStray = memory.Errorf(memory.Unavailable, "a shard answered for another range than the one asked about; try again")

// Answer takes the report that a question got.
func (p *Page) Answer(question *wire.Op, report *wire.Erasures) *memory.Error {
	first := question.Row.Place.Point()
	i, _ := slices.BinarySearchFunc(p.shards, first, func(s shard, first uint32) int { return cmp.Compare(s.places.First, first) })
	asked := p.shards[i].places
	if report.Range.First != first || report.Range.Last > asked.Last {
		return errStray
	}
	p.shards[i], p.entries = shard{report.Range, true, report.More, report.Through}, append(p.entries, report.Entries...)
	if report.Range.Last < asked.Last { // it has split
		p.shards = slices.Insert(p.shards, i+1, shard{places: wire.Range{First: report.Range.Last + 1, Last: asked.Last}})
	}
	return nil
}

// Result returns the page, and where the next begins. One that is shorter than its limit has
// every erase that was acknowledged before its first question.
func (p *Page) Result() (_ []wire.Erasure, end wire.ErasureID) {
	if len(p.entries) == 0 {
		return nil, p.after
	}
	return p.entries, p.entries[len(p.entries)-1].ID
}
