package sim

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/session/feed"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

const feedMetSplit Case = "pages of the feed that met a shard which their map lacked"

// A follower reads the feed of erases beside the storm, and to its end after it.
type follower struct {
	check.Feed
	cursor  feed.Cursor
	shards  []wire.Shard // of a map that it seldom renews
	running bool
}

func (w *world) followsErases() bool { return w.seed%4 == 1 }

// referTo gives some erases a reference, where that needs no floor that the checker would have to know of.
func (w *world) referTo(ops []wire.Op, idempotencyKey string) {
	for i := range ops {
		if ops[i].Kind.Erases() && w.followsErases() && w.FoundedAt >= memory.EraseFeed {
			ops[i].Reference = &idempotencyKey
		}
	}
}

func (w *world) acknowledged(ops []wire.Op, resp *wire.Response) {
	for i := range ops {
		if op, result := &ops[i], &resp.Results[i]; op.Kind.Erases() && w.isInLedger(resp.Place, result.ExpiresAt) {
			e := wire.Erasure{ID: wire.ErasureID{Time: result.ExpiresAt, Place: resp.Place, Epoch: result.Epoch}}
			e.Scope, e.Reference = op.Kind.EraseScope(), op.ReferenceText()
			w.follower.Acknowledged = append(w.follower.Acknowledged, check.Acknowledged{Erasure: e, At: w.time()})
		}
	}
}

// isInLedger reports whether an erase has surely applied at the feed's floor. An earlier one of its owner in the feed shows that.
func (w *world) isInLedger(place memory.Hash, at memory.Time) bool {
	f := &w.follower
	isEarlier := func(e wire.Erasure) bool { return e.ID.Place == place && e.ID.Time <= at }
	hasEarlier := func(page check.FeedPage) bool { return slices.ContainsFunc(page.Entries, isEarlier) }
	return w.FoundedAt >= memory.EraseFeed || slices.ContainsFunc(f.Pages, hasEarlier)
}

func (w *world) followErases() {
	for w.follower.running = true; w.now < w.calmAt; w.sleep(w.between(0, 4*pollEvery)) {
		w.readFeed(pick(w.dice, 1, 3, 12, 40))
	}
	w.follower.running = false
}

// finishFeed also asks for the receipt of each entry whose acknowledgement nobody has recorded.
func (w *world) finishFeed() {
	f := &w.follower
	for w.awaits = "the end of the feed"; f.running || len(f.Pages) > 0 && !w.readFeed(wire.MaxLimit); {
		w.sleep(pollEvery)
	}
	c := w.newClient("follower", w.fleet.version)
	defer c.Close(func() { c.dead = true })
	for _, page := range f.Pages {
		for _, e := range page.Entries {
			if !slices.ContainsFunc(f.Acknowledged, func(a check.Acknowledged) bool { return a.ID == e.ID }) &&
				c.report(wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: e.ID.Place, Revision: e.ID.Epoch}, ErasedAt: e.ID.Time}, new(wire.Purge)) {
				f.Receipted = append(f.Receipted, e.ID)
			}
		}
	}
}

// report reports whether an operation was answered with one.
func (c *client) report(op wire.Op, into codec.Codable) bool {
	call := c.await(func(wake func()) *session.Call { return c.Start(&session.Request{Ops: []wire.Op{op}}, wake) })
	passing := []memory.Code{memory.Unavailable, memory.Overloaded, memory.BelowFloor, memory.NeedsFloor, memory.Conflict} // the last for an evicted version
	if err := call.Err(); err != nil && op.Lists && !slices.Contains(passing, err.Code) {
		c.world.fail("the feed refuses its follower: %w", err)
	}
	return call.Err() == nil && codec.Decode(call.Reply().Results[0].Report, into) == nil
}

// readFeed reads pages until one fails, or has reached the present.
func (w *world) readFeed(limit int) (caughtUp bool) {
	f, c := &w.follower, w.newClient("follower", w.fleet.version)
	defer c.Close(func() { c.dead = true })
	if c.versions.Store < memory.EraseFeed || c.await(c.FetchMap).Err() != nil {
		return false
	}
	if len(f.Pages) == 0 {
		f.cursor = feed.Start(0, 0)
	}
	if f.shards == nil || w.oneIn(8) {
		f.shards = c.Map().Shards
	}
	for !caughtUp {
		if w.now > w.calmAt+recoverWithin { // small pages, asked of one shard after another, could outlast the run
			limit = wire.MaxLimit
		}
		page, seen := feed.NewPage(f.shards, f.cursor, limit), check.FeedPage{Start: w.time(), Limit: limit}
		if !w.fillPage(c, page) {
			return false
		}
		seen.Entries, f.cursor = page.Result()
		f.Pages, caughtUp = append(f.Pages, seen), len(seen.Entries) < limit
	}
	return true
}

func (w *world) fillPage(c *client, page *feed.Page) (served bool) {
	for questions := page.Questions(); len(questions) > 0; questions = page.Questions() {
		for _, i := range w.Perm(len(questions)) {
			var report wire.Erasures
			if !c.report(questions[i], &report) {
				return false
			}
			if err := page.Answer(&questions[i], &report); err != nil {
				w.fail("the feed: %w", err)
				return false
			}
			if !slices.ContainsFunc(w.follower.shards, func(s wire.Shard) bool { return s.Range.First == report.Range.First }) {
				w.count(feedMetSplit)
			}
		}
	}
	return true
}
