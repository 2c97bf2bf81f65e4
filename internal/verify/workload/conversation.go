package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// keyOrder draws one whose bounds, if it has any, lie at a key.
func (p *Process) keyOrder(key string) *wire.KeyOrder {
	order := &wire.KeyOrder{Descending: !p.oneIn(3)}
	switch p.rng.IntN(4) {
	case 0:
		order.Start = key
	case 1:
		order.End = key
	}
	return order
}

// A Talker makes the calls of a conversation.
type Talker interface {
	Send(owner string, ops []wire.Op) ([]wire.Result, error)
	Releases() *Releases
	Now() check.Time
	Pause(time.Duration)
}

// Converse writes and reads one thread of a new owner, which it sometimes lets run out. Half of
// all threads lie on a shelf, where re-keys and policies meet them.
func (p *Process) Converse(owner string, t Talker) *check.Conversation {
	c, thread := &check.Conversation{Name: "the thread of " + owner}, memory.NewNamespace("threads", "one")
	if p.oneIn(2) {
		shelf := p.world.shelves[p.rng.IntN(len(p.world.shelves))]
		c.LeastCap, thread = check.Time(time.Second.Microseconds()), memory.NewNamespace(append(shelf.Labels(), "thread")...)
	}
	for n := range 40 {
		if p.oneIn(10) {
			t.Pause(time.Duration(p.rng.Int64N(int64(p.world.ShortLife))))
		}
		ops, turn := p.turnOfThread(n), check.Turn{Start: t.Now()}
		var name memory.Name
		for i := range ops {
			turn.Ops = append(turn.Ops, check.OpOf(&ops[i]))
			name = p.nameInThread(t.Releases(), memory.Name{Owner: owner, Namespace: thread}, &ops[i])
		}
		err := takeTurn(t, name.Owner, ops, &turn)
		if turn.Err, turn.End = memory.CodeOf(err), t.Now(); err != nil && turn.Err != memory.NotFound {
			break
		}
		c.Turns = append(c.Turns, turn)
	}
	return c
}

// turnOfThread draws keys that mostly rise.
func (p *Process) turnOfThread(n int) []wire.Op {
	earlier := func() string { return fmt.Sprintf("m%02d", n-p.uneven(n+1)) }
	lifetime := [...]memory.Lifetime{{TTL: time.Millisecond}, {TTL: 300 * time.Millisecond}, {TTL: p.world.ShortLife}, {TTL: day}, {TTL: day}, {Deadline: memory.UntilErased}}[p.rng.IntN(6)]
	put := wire.Op{Kind: wire.Put, Key: earlier(), Value: fmt.Appendf(nil, `{"turn":%d}`, n), Lifetime: lifetime}
	switch draw := p.rng.IntN(40); {
	case draw < 14:
		return []wire.Op{put}
	case draw < 20:
		return []wire.Op{{Kind: wire.CheckKey, Key: earlier()}, put}
	case draw < 22:
		return []wire.Op{put, {Kind: wire.EraseKey, Key: earlier()}, {Kind: wire.CheckKey, Key: earlier()}}
	case draw < 24:
		return []wire.Op{{Kind: wire.Touch, Key: earlier(), Lifetime: lifetime}}
	case draw == 24 && p.oneIn(2):
		return []wire.Op{{Kind: wire.EraseNamespace}}
	}
	return []wire.Op{{Kind: wire.List, Limit: 1 + p.rng.IntN(4), Order: p.keyOrder(earlier())}}
}

// nameInThread gives an operation the names of this release.
func (p *Process) nameInThread(r *Releases, thread memory.Name, op *wire.Op) memory.Name {
	rename := func(key *string) memory.Name {
		if thread.Key = *key; *key == "" {
			return memory.Name{}
		}
		name := r.aliases(thread, p.Version).usual.Name
		*key = name.Key
		return name
	}
	name := rename(new("m"))
	op.Namespace = name.Namespace
	if rename(&op.Key); op.Kind == wire.Put {
		op.ExpiresWith = &name.Namespace
	}
	if op.Order != nil {
		op.Order = new(*op.Order)
		rename(&op.Order.Start)
		rename(&op.Order.End)
	}
	return name
}

// takeTurn follows a list to its last page.
func takeTurn(t Talker, owner string, ops []wire.Op, turn *check.Turn) error {
	for {
		results, err := t.Send(owner, ops)
		if err != nil {
			return err
		}
		for i, op := range ops {
			if op.Kind == wire.Put || op.Kind == wire.Touch {
				turn.Deadlines = append(turn.Deadlines, check.Time(results[i].ExpiresAt))
			}
		}
		turn.Pages++
		err = results[0].Records.Each(func(r memory.Record) {
			turn.Values, turn.Deadlines = append(turn.Values, string(r.Value)), append(turn.Deadlines, check.Time(r.ExpiresAt))
		})
		if err != nil || len(results[0].Cursor) == 0 {
			return err
		}
		ops = slices.Clone(ops)
		ops[0].Cursor = slices.Clone(results[0].Cursor)
	}
}
