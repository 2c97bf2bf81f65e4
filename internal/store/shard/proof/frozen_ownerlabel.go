package proof

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// checkOwnerLabel is doubtOwnerLabel as store versions 3 and 4 apply it. It refuses an erase that spells out the owner's name where that
// owner's records have memory.OwnerLabel. It would miss them, and still get a
// receipt. The refusal is remembered, so it holds no name.
func (s prover) checkOwnerLabel(o *barrier.Owner, req *wire.Request, op *wire.Op) *memory.Error {
	for at, label := range op.Namespace.Labels() {
		if label == req.Owner && !op.Namespace.HasOwnerLabel() && s.missesOwnerLabel(o, req, op, at) {
			return errOwnerLabel(at)
		}
	}
	return nil
}

func errOwnerLabel(at int) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, "label %d of the namespace is the owner's name, which LangGraph's store saves as the text %[2]s; "+
		"to erase those records, give %[2]s in its place. Records that really have the name as a label can be erased by key", at+1, memory.OwnerLabel)
}

// An erase that finds a record under the name as it is given goes ahead, unless it
// is of a namespace that has records under both spellings.
func (s prover) missesOwnerLabel(o *barrier.Owner, req *wire.Request, op *wire.Op, at int) bool {
	holds := func(ns memory.Namespace) (found, sure bool) { return o.Holds(ns, s.meaningInVersion4(req, ns).Era) }
	stored := op.Namespace.WithOwnerLabel(at)
	if op.Kind == wire.EraseKey {
		current, _ := s.names().Resolve(req.NameOf(op))
		if row := o.Find(current); row != nil {
			if _, fate := o.Judge(row); fate == barrier.Alive {
				return false
			}
		}
	} else if found, sure := holds(op.Namespace); found || !sure {
		both, _ := holds(stored)
		return both
	}
	// The records that were meant may have expired, and left others derived from them.
	for _, ns := range []memory.Namespace{memory.NewNamespace(stored.Labels()[:at+1]...), stored} {
		if found, sure := holds(ns); found || !sure {
			return true
		}
	}
	return false
}
