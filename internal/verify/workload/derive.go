package workload

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// sources draws some of an owner's hot records, which are often derived themselves,
// and as often dead.
func (p *Process) sources(r *Releases, owner int) (sources []memory.Source) {
	for range 1 + p.uneven(3) {
		names := r.aliases(p.world.record(owner, p.hotKey(owner)).Name, p.Version)
		sources = append(sources, p.anyName(names, wire.Put, true).Source())
	}
	return sources
}

// revise makes a put that of a run which read the record, lately or some erases ago.
func (p *Process) revise(op *wire.Op, owner string) {
	epoch := p.epochs[owner]
	epoch -= min(epoch, uint64(p.uneven(8)))
	op.KeepSources = p.oneIn(2)
	if p.oneIn(2) {
		op.IfOwnerEpoch = &epoch
	}
	if p.oneIn(2) {
		op.IfSourcesEpoch = &epoch
	}
}

// Chain returns a batch that saves a few of an owner's records, to last a day, each
// derived from the one before. All but the first are hot. The first has a key that no other
// record has, so whatever names were reused, an erase of it can mean no other and must succeed.
func (p *Process) Chain(r *Releases, owner int) *Call {
	call := &Call{}
	var sources []memory.Source
	records := []Record{p.world.record(owner, 0)}
	records[0].Key = p.world.mark + "0" // re-keys count from 1
	for key := range min(hotKeys, p.world.keys(owner)) {
		records = append(records, p.world.record(owner, key))
	}
	for _, record := range records {
		name := r.aliases(record.Name, p.Version).usual
		op := p.put(record, name, memory.Lifetime{TTL: day})
		op.Sources, sources = sources, []memory.Source{name.Source()}
		call.Owner, call.Ops = name.Owner, append(call.Ops, op)
	}
	return call
}
