package barrier

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Erased reports whether any erase in a dossier, after the epoch at which a record
// was written, covered it or one of its ancestors. The name must be live. The erases
// may be of any era, and each counts as the store version that logged it meant it.
func (r *Rules) Erased(d erase.Dossier, live memory.Name, lineage Lineage, written uint64) bool {
	if d.Found == 0 {
		return false
	}
	ancestors, _ := r.Names.Ancestors(live.Owner, lineage)
	for _, name := range append(ancestors, live) {
		if d.Covers(r.Hasher, r.Names.Aliases(name), written) {
			return true
		}
		for era, ns := range r.Names.Shown(name) {
			if d.CoversIn(r.Hasher, int(era), ns, written) {
				return true
			}
		}
	}
	return false
}

// rowsPerErase is what filing one erase costs a batch.
const rowsPerErase = 2

// Gather returns the evidence of the erases since the open migration began. Many take
// more than one batch: it then reports false, and the next batch goes on from there
// unless told to begin afresh. Store version 2 reads them all in every batch.
func (o *Owner) Gather(migration uint64, afresh bool) (d erase.Dossier, done bool) {
	if audit := o.audit(migration); audit == nil {
		d, done = o.Evidence(migration), true
	} else {
		if afresh {
			audit.Restart()
		}
		o.budget.rows += rowsPerErase * audit.Advance((o.budget.allowed-o.budget.rows+rowsPerErase-1)/rowsPerErase)
		d, done = audit.Dossier(), audit.Done()
	}
	if o.Strict {
		d.OnQuestion = o.chargeQuestion
	}
	return d, done
}

// KeepUpAudit follows an erase during a rollback. It takes a Gather that has begun a
// step further than the erase set it back, so that no stream of erases can outrun it.
func (o *Owner) KeepUpAudit(migration uint64) {
	if audit := o.audit(migration); audit != nil && audit.Begun() {
		audit.Advance(2)
	}
}

func (o *Owner) audit(migration uint64) *erase.Audit {
	if !o.Strict {
		return nil
	}
	return o.state.Audit(o.batch, o.place, migration)
}

// Aimed reports whether a piece of evidence is that of an erase of a key, a namespace
// or, with neither, the owner.
func (o *Owner) Aimed(e erase.Evidence, ns memory.Namespace, key string) bool {
	for era := rekey.Era(0); key == "" && era <= o.Names.Era(); era++ {
		if e.Scope == erase.NamespaceScope(o.Hasher, o.place, ns, o.Names.Exactly(0, era)) {
			return true
		}
	}
	return e.Scope == erase.Scope(o.Hasher, o.place, ns, key)
}
