package feed_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session/feed"
	"github.com/lanternway/lethe/internal/wire"
)

// A model is shards whose logged times lie far apart.
type model struct {
	*rand.Rand
	shards []*shard
	erased []wire.Erasure

	questions, logged, sent int
}

type shard struct {
	places wire.Range
	time   memory.Time
	ledger []wire.Erasure

	gap     memory.Time
	dropped wire.ErasureID
}

func newModel(seed uint64) *model {
	return &model{Rand: rand.New(rand.NewPCG(seed, 1)), shards: []*shard{{places: wire.Everywhere}}}
}

func (m *model) any() *shard { return m.shards[m.IntN(len(m.shards))] }

func (m *model) erase(s *shard, keys int) {
	s.time += 1 + memory.Time(m.IntN(20))
	for range keys {
		e := wire.Erasure{ID: wire.ErasureID{Time: s.time, Place: s.places.FirstPlace(), Epoch: uint64(len(m.erased) + 1)}}
		s.ledger, m.erased = append(s.ledger, e), append(m.erased, e)
	}
}

func (m *model) split(s *shard) {
	if kept, given, ok := s.places.Cut(s.places.Last - (s.places.Last-s.places.First)/2); ok {
		s.places, m.shards = kept, append(m.shards, &shard{places: given, time: s.time})
	}
}

func (m *model) answer(t *testing.T, op *wire.Op) *wire.Erasures {
	s := m.shards[slices.IndexFunc(m.shards, func(s *shard) bool { return s.places.Contains(op.Row.Place) })]
	var after wire.ErasureID
	if err := codec.Decode(op.Cursor, &after); err != nil {
		t.Fatal(err)
	}
	if m.questions++; op.ErasedAt > s.time {
		s.time, m.logged = op.ErasedAt, m.logged+1
	}
	report := &wire.Erasures{Range: s.places, Through: wire.EndOf(s.time), Gap: s.gap, Dropped: s.dropped}
	if op.ErasedAt != 0 {
		report.Through = wire.EndOf(op.ErasedAt)
	}
	report.Entries = slices.DeleteFunc(slices.Clone(s.ledger), func(e wire.Erasure) bool { return e.ID.Compare(after) <= 0 || e.ID.Compare(report.Through) > 0 })
	if report.More = len(report.Entries) > op.Limit; report.More {
		report.Entries, report.Through = report.Entries[:op.Limit], report.Entries[op.Limit-1].ID
	}
	m.sent += len(report.Entries)
	return report
}

func (m *model) page(t *testing.T, shards []wire.Shard, after feed.Cursor, limit int, meanwhile func()) ([]wire.Erasure, feed.Cursor) {
	page := feed.NewPage(shards, after, limit)
	for questions := page.Questions(); len(questions) > 0; questions = page.Questions() {
		for _, i := range m.Perm(len(questions)) {
			if err := page.Answer(&questions[i], m.answer(t, &questions[i])); err != nil {
				t.Fatal(err)
			}
			meanwhile()
		}
	}
	return page.Result()
}

func TestAFollowerSeesEachEraseOnceWhileShardsEraseAndSplit(t *testing.T) {
	for seed := range uint64(100) {
		m, seen := newModel(seed), map[wire.Erasure]bool{}
		var cursor feed.Cursor
		for range 30 {
			limit, before := 1+m.IntN(40), len(m.erased)
			var entries []wire.Erasure
			entries, cursor = m.page(t, []wire.Shard{{Range: wire.Everywhere}}, cursor, limit, func() {
				switch n := m.IntN(30); {
				case n < 3 && len(m.shards) < 12:
					m.split(m.any())
				case n < 4:
					m.erase(m.any(), 30)
				case n < 12:
					m.erase(m.any(), 1)
				}
			})
			for _, e := range entries {
				if seen[e] {
					t.Fatalf("seed %d: %v came again", seed, e)
				}
				seen[e] = true
			}
			if i := slices.IndexFunc(m.erased[:before], func(e wire.Erasure) bool { return !seen[e] }); i >= 0 && len(entries) != limit {
				t.Fatalf("seed %d: a page of %d, with a limit of %d, has not reached %v", seed, len(entries), limit, m.erased[i])
			}
		}
	}
}

func TestWhatAPageCostsWithManyShards(t *testing.T) {
	const count = 1024
	m := newModel(1)
	for len(m.shards) < count {
		for _, s := range m.shards {
			m.split(s)
		}
	}
	shards := make([]wire.Shard, count)
	for _, s := range m.shards {
		shards[s.places.First>>22].Range = s.places
	}
	if m.page(t, shards, feed.Cursor{}, 1000, func() {}); m.questions != count || m.logged != 0 {
		t.Errorf("a poll that finds nothing took %d questions and %d log entries", m.questions, m.logged)
	}
	for range 100 {
		for _, s := range m.shards {
			m.erase(s, 1)
		}
	}
	m.questions = 0
	if entries, _ := m.page(t, shards, feed.Cursor{}, 1000, func() {}); len(entries) != 1000 || m.questions > count+10 || m.sent > 12_000 {
		t.Errorf("%d entries of a long backlog took %d questions, which brought %d", len(entries), m.questions, m.sent)
	}
}

func TestOnlyTheVeryCursorIsTaken(t *testing.T) {
	id := feed.Cursor{Cluster: 9, After: wire.ErasureID{Time: 1 << 50, Place: memory.Hash{7}, Epoch: 3}, Gap: 5}
	cursor := id.String()
	if got, err := feed.Parse(cursor, 9, 0); got != id || err != nil {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range cursor {
		for _, damaged := range []string{cursor[:i] + "z" + cursor[i+1:], cursor[:i+1], cursor[i:], cursor + "\n"} {
			if _, err := feed.Parse(damaged, 9, 0); err == nil && damaged != cursor {
				t.Errorf("%q passes for %q", damaged, cursor)
			}
		}
	}
}

func TestACursorIsVoidOnceAShardMayLackALaterEntry(t *testing.T) {
	m, whole := newModel(1), []wire.Shard{{Range: wire.Everywhere}}
	m.split(m.shards[0])
	first, second := m.shards[0], m.shards[1]
	isVoid := func(from feed.Cursor) bool {
		page := feed.NewPage(whole, from, 1)
		for questions := page.Questions(); len(questions) > 0; questions = page.Questions() {
			for i := range questions {
				if err := page.Answer(&questions[i], m.answer(t, &questions[i])); err != nil {
					return err.Code == memory.CursorLost
				}
			}
		}
		return false
	}
	for range 3 {
		m.erase(first, 1)
	}
	_, early := m.page(t, whole, feed.Start(1, 0), 1, func() {})
	second.time, second.gap = 1000, 1000
	if !isVoid(early) {
		t.Error("a cursor has passed a repair")
	}
	_, anew := m.page(t, whole, feed.Start(1, 0), 1, func() {})
	if anew.After != early.After || isVoid(anew) {
		t.Error("a follower cannot begin anew among the entries from before the repair")
	}
	if first.dropped = first.ledger[0].ID; isVoid(anew) {
		t.Error("a cursor is void though only its own entry was dropped")
	}
	if first.dropped = first.ledger[1].ID; !isVoid(anew) {
		t.Error("a cursor has passed a dropped entry")
	}
}
