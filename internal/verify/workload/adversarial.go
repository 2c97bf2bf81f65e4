package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// hotKeys is how many of an owner's records most adversarial calls aim at.
const hotKeys = 6

// A mix lists each kind of operation as often as it is to be drawn.
type mix []wire.OpKind

func weigh(weights [wire.EraseOwner + 1]int) (m mix) {
	for kind, weight := range weights {
		for range weight {
			m = append(m, wire.OpKind(kind))
		}
	}
	return m
}

var (
	alone = weigh([...]int{
		wire.Get: 50, wire.List: 36, wire.Search: 10, wire.ListNamespaces: 4,
		wire.Put: 60, wire.Touch: 12, wire.EraseKey: 14, wire.EraseNamespace: 4, wire.EraseOwner: 1,
	})
	inBatch = weigh([wire.EraseOwner + 1]int{wire.Get: 3, wire.List: 1, wire.Put: 7, wire.Touch: 1, wire.EraseKey: 2})
)

func (p *Process) oneIn(n int) bool { return p.rng.IntN(n) == 0 }

// adversarial draws a call on a few hot records, so that reads race erases,
// expiry and each other.
func (p *Process) adversarial(r *Releases, now check.Time) *Call {
	owner := p.rng.IntN(p.world.HotOwners)
	if p.oneIn(5) {
		owner = p.rng.IntN(p.world.Owners)
	}
	count, kinds := 1, alone
	if p.oneIn(10) {
		count, kinds = 2+p.rng.IntN(3), inBatch
	}
	call, writes := &Call{}, false
	for range count {
		kind := kinds[p.rng.IntN(len(kinds))]
		if kind > wire.EraseKey && owner >= p.world.HotOwners {
			kind = wire.EraseKey // or soon no owner would have anything left to re-key
		}
		record := p.world.record(owner, p.hotKey(owner))
		name := p.anyName(r.aliases(record.Name, p.Version), kind, count > 1)
		if call.Owner == "" {
			call.Owner = name.Owner
		}
		op := p.op(kind, record, name, now)
		if kind == wire.Put && p.Derives && p.oneIn(2) {
			op.Sources = p.sources(r, owner)
		}
		if kind == wire.Put && p.Renews && p.oneIn(3) {
			p.revise(&op, call.Owner)
		}
		call.Ops, writes = append(call.Ops, op), writes || kind.Writes()
	}
	if !writes && p.Renews && renewed(owner) && p.oneIn(8) {
		op := &call.Ops[0]
		op.Renew = op.Kind != wire.ListNamespaces
	}
	p.askLastErase(call, owner)
	puts := slices.ContainsFunc(call.Ops, func(op wire.Op) bool { return op.Kind == wire.Put })
	call.Guarded = writes && !puts && p.Guards && p.oneIn(8)
	if writes && p.oneIn(8) {
		call.ID = p.unique()
	}
	return call
}

// askLastErase amends the lone gets of every other owner.
func (p *Process) askLastErase(call *Call, owner int) {
	if op := &call.Ops[0]; p.AsksErases && len(call.Ops) == 1 && op.Kind == wire.Get && !op.Renew && owner%2 == 0 {
		op.ErasedWithin = time.Minute
	}
}

func (p *Process) hotKey(owner int) int {
	if p.oneIn(6) {
		return p.rng.IntN(p.world.keys(owner))
	}
	return p.rng.IntN(min(hotKeys, p.world.keys(owner)))
}

// anyName picks among a record's names. A pending name is only read or erased:
// a put there could make the migration collide. A pending owner is not even
// erased, since until its re-key is active it is a stranger with its own epochs.
func (p *Process) anyName(all aliases, kind wire.OpKind, batched bool) alias {
	odds := 5
	if kind.Erases() && !batched {
		odds = 2
	}
	switch {
	case !p.oneIn(odds):
	case len(all.pending) > 0 && !batched && (!kind.Writes() || kind.Erases() && all.pending[0].Owner == all.usual.Owner):
		return all.pending[0]
	case len(all.others) > 0:
		return all.others[len(all.others)-1-p.uneven(len(all.others))]
	}
	return all.usual
}

func (p *Process) op(kind wire.OpKind, record Record, name alias, now check.Time) wire.Op {
	op := wire.Op{Kind: kind}
	switch kind {
	case wire.Put:
		op = p.put(record, name, p.lifetime(now))
		op.Unindexed = p.oneIn(10)
		if p.oneIn(50) {
			op.Lifetime = memory.Lifetime{}
		}
		p.condition(&op, name)
	case wire.Touch:
		op = keyed(kind, name)
		op.Lifetime = p.lifetime(now)
		p.condition(&op, name)
	case wire.List, wire.Search:
		op.Namespace, op.Limit = p.scope(name), [...]int{2, 5, 100}[p.rng.IntN(3)]
		if p.oneIn(5) {
			op.Filter = p.filter(rankField+name.fields, p.rng.IntN(ranks), now)
		}
		if kind == wire.Search {
			op.Embedding = p.embedding(record)
			p.rank(&op, rankField+name.fields)
		} else if p.Guards && p.oneIn(5) {
			op.Order = p.keyOrder(name.Key)
		}
	case wire.ListNamespaces:
		op.Prefix, op.Limit = p.scope(name), 100
	case wire.EraseNamespace:
		if op.Namespace = p.scope(name); op.Namespace.IsRoot() {
			op = keyed(wire.EraseKey, name)
		}
	case wire.EraseOwner:
	default:
		op = keyed(kind, name)
	}
	return op
}

// scope returns the name's namespace, its parent or the root.
func (p *Process) scope(name alias) memory.Namespace {
	return [...]memory.Namespace{name.Namespace, name.Namespace, parent(name.Namespace), {}}[p.rng.IntN(4)]
}

func (p *Process) lifetime(now check.Time) memory.Lifetime {
	short := (time.Millisecond + time.Duration(p.rng.Int64N(int64(p.world.ShortLife)))).Truncate(time.Millisecond)
	switch p.rng.IntN(10) {
	case 0, 1, 2:
		return memory.Lifetime{TTL: short}
	case 3:
		return memory.Lifetime{Deadline: memory.Time(now).Add(short)}
	case 4, 5:
		return memory.Lifetime{Deadline: memory.UntilErased}
	}
	return memory.Lifetime{TTL: day}
}

// condition makes some writes depend on what this process last saw, which
// others have often changed since.
func (p *Process) condition(op *wire.Op, name alias) {
	revision := p.revisions[name.Name]
	if p.oneIn(6) && (revision > 0 || op.Kind == wire.Put) {
		op.IfRevision = &revision
	}
	if p.oneIn(10) {
		op.IfEpoch = new(p.epochs[name.Owner])
	}
}

// rank has some searches weigh by age, and some look for a rank's number in its field. Tags have such numbers too.
func (p *Process) rank(search *wire.Op, field string) {
	byAge, byField := p.drawn%2 == 0, p.drawn%3 == 0
	if !p.WideFilters || !byAge && !byField {
		return
	}
	search.Ranking = new(wire.Ranking)
	if byAge {
		search.Ranking.HalfLife = 2 * time.Second
	}
	if byField {
		search.Query, search.Embedding, search.Ranking.Fields = fmt.Sprint(p.drawn/3%ranks), nil, []string{field}
	}
}

// filter selects one rank. A wide one selects all others, and the values that have the field under another name,
// or else what was written in the last seconds, or before them.
func (p *Process) filter(field string, rank int, now check.Time) []byte {
	recent := fmt.Appendf(nil, `{"$updated_at":{"$gte":"%s"}}`, memory.Time(now).Add(-4*time.Second))
	switch {
	case !p.WideFilters || rank == 1:
	case p.Dates && p.oneIn(2):
		return p.dateFilter(now)
	case p.drawn%4 == 0:
		return recent
	case p.drawn%4 == 1:
		return fmt.Appendf(nil, `{"$not":%s}`, recent)
	default:
		return fmt.Appendf(nil, `{"$or":[{%[1]q:{"$exists":false}},{"$not":{%[1]q:%[2]d}}]}`, field, rank)
	}
	return fmt.Appendf(nil, `{%q:%d}`, field, rank)
}
