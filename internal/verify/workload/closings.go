package workload

import (
	"cmp"
	"math"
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
