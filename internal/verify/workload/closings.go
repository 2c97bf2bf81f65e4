package workload

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// CloseAndReopen does so to a new owner, by any of its names, and tries every kind of write in between.
// It ends before the first call whose outcome is not settled.
func (p *Process) CloseAndReopen(owner string, t Talker) (knocks []check.Knock) {
	for n := range 40 {
		if p.oneIn(4) {
			t.Pause(time.Duration(p.rng.Int64N(int64(2 * time.Second))))
		}
		names := t.Releases().aliases(memory.Name{Owner: owner}, p.Version)
		name := names.usual.Owner
		if len(names.others) > 0 && p.oneIn(2) {
			name = names.others[len(names.others)-1].Owner
		}
		k := knock(t, name, p.drawKnock(n))
		switch k.Err {
		case memory.NameRetired:
		case "", memory.OwnerClosed, memory.NotFound, memory.NeedsFloor:
			knocks = append(knocks, k)
		default:
			return knocks
		}
	}
	return knocks
}

// CloseANameToCome closes a name that the next re-key may give to another owner. If that does, it writes under the name, and reopens it.
func (p *Process) CloseANameToCome(owner string, t Talker) (knocks []check.Knock) {
	mayRetireIt := func(k Rekey) bool { return k.Shelf < 0 && !k.Literal && k.State != wire.RolledBack }
	if slices.ContainsFunc(t.Releases().Rekeys, mayRetireIt) { // and its closing would follow its owner
		return nil
	}
	next, prefix := len(t.Releases().Rekeys), p.world.fresh(t.Releases())+allOwners
	settles := func(op wire.Op, given bool) bool {
		k := knock(t, prefix+owner, op)
		k.Given = given
		isOvertaken := len(t.Releases().Rekeys) > next+1
		if isOvertaken || k.Err != "" && k.Err != memory.OwnerClosed && k.Err != memory.NotFound {
			return false
		}
		knocks = append(knocks, k)
		return true
	}
	for op := wire.ClosingErase(); len(t.Releases().Rekeys) == next; op = (wire.Op{Kind: wire.Get, Key: "k"}) {
		if !settles(op, false) {
			return knocks
		}
		t.Pause(500 * time.Millisecond)
	}
	if t.Releases().Rekeys[next].To.Owner != prefix {
		return knocks
	}
	for n := range 40 {
		op, given := p.drawKnock(n), t.Releases().Rekeys[next].Active
		if !given { // a record under the name would collide
			t.Pause(250 * time.Millisecond)
		} else if !op.Kind.Erases() && !settles(op, true) {
			break
		}
	}
	return knocks
}

func (p *Process) drawKnock(n int) wire.Op {
	op := wire.Op{Kind: wire.Put, Key: "k", Value: []byte(strconv.Itoa(n)), Lifetime: memory.Lifetime{TTL: day}}
	switch draw := p.rng.IntN(20); {
	case draw < 2:
		return wire.ClosingErase()
	case draw < 4:
		return wire.Op{Kind: wire.EraseOwner}
	case draw < 5:
		return wire.Op{Kind: wire.EraseKey, Key: op.Key}
	case draw < 8:
		return wire.Op{Kind: wire.ReopenOwner}
	case draw < 11:
		return wire.Op{Kind: wire.Get, Key: op.Key}
	case draw < 13:
		op.Kind, op.Value = wire.Touch, nil
	case draw < 15:
		op.Line = &wire.Line{FormerPlaces: math.MaxInt32}
	}
	return op
}

func knock(t Talker, owner string, op wire.Op) check.Knock {
	k := check.Knock{Kind: op.Kind, Closes: op.Closes(), Line: op.Line != nil, Owner: owner, Value: string(op.Value)}
	results, err := t.Send(owner, []wire.Op{op})
	k.End = t.Now()
	switch {
	case err != nil:
	case k.Line:
		k.Verdict = wire.Verdict(results[0].Report)
	case op.Kind.Erases():
		k.Facts, k.Reported = results[0].EraseFacts()
	default:
		err = results[0].Records.Each(func(r memory.Record) { k.Value = string(r.Value) })
	}
	if err != nil {
		k.Err = cmp.Or(memory.CodeOf(err), memory.OutcomeUnknown)
	}
	return k
}
