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

// A Porter makes the calls for an owner that is closed and reopened.
type Porter interface {
	Talker
	// Together runs both at once, and returns when they have.
	Together(one, other func())
}

// CloseAndReopen does so to a new owner, by any of its names, and tries every kind of write in between.
// It ends before the first call whose outcome is not settled.
func (p *Process) CloseAndReopen(owner string, t Porter) (knocks []check.Knock) {
	for n := range 40 {
		if p.oneIn(4) {
			t.Pause(time.Duration(p.rng.Int64N(int64(2 * time.Second))))
		}
		names := t.Releases().aliases(memory.Name{Owner: owner}, p.Version)
		anyName := func() string {
			if len(names.others) > 0 && p.oneIn(2) {
				return names.others[len(names.others)-1].Owner
			}
			return names.usual.Owner
		}
		var k, beside check.Knock
		if op, name := p.knock(n), anyName(); op.Kind == wire.EraseOwner && p.oneIn(2) {
			other := anyName()
			t.Together(func() { k = knock(t, name, op) }, func() { beside = knock(t, other, putOf(n)) })
			if beside.Err != memory.NameRetired {
				k.Beside = &beside
			}
		} else {
			k = knock(t, name, op)
		}
		settled := []memory.Code{"", memory.OwnerClosed, memory.NotFound, memory.NameRetired}
		if !slices.Contains(settled, k.Err) || !slices.Contains(settled, beside.Err) {
			break
		}
		if k.Err != memory.NameRetired {
			knocks = append(knocks, k)
		}
	}
	return knocks
}

func putOf(n int) wire.Op {
	return wire.Op{Kind: wire.Put, Key: "k", Value: []byte(strconv.Itoa(n)), Lifetime: memory.Lifetime{TTL: day}}
}

func (p *Process) knock(n int) wire.Op {
	op := putOf(n)
	switch draw := p.rng.IntN(20); {
	case draw < 4:
		return wire.Op{Kind: wire.EraseOwner, CloseFor: [...]time.Duration{0, time.Second, 3 * time.Second, day}[draw]}
	case draw < 6:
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
	k := check.Knock{Kind: op.Kind, Owner: owner, Start: t.Now(), Value: string(op.Value), CloseFor: op.CloseFor}
	results, err := t.Send(owner, []wire.Op{op})
	if err == nil {
		k.ErasedAt, k.ClosedUntil = check.Time(results[0].ExpiresAt), check.Time(results[0].ClosedUntil())
		err = results[0].Records.Each(func(r memory.Record) { k.Value = string(r.Value) })
	}
	if k.End = t.Now(); err != nil {
		k.Err = cmp.Or(memory.CodeOf(err), memory.OutcomeUnknown)
	}
	return k
}
