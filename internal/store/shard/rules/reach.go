package rules

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// CheckReach holds a confined key to the owner that its request really reaches. The
// permit was given for a name, and only the shard knows where a retired one leads.
// The log knows no caller, so the leader calls this for writes, as Admit does for reads.
func (r *Rules) CheckReach(req *wire.Request, permit access.Permit) *memory.Error {
	if r == nil || req.Owner == "" {
		return nil
	}
	switch current, status := r.Names().ResolveOwner(req.Owner); status {
	case rekey.Retired:
		return permit.MayReach(current)
	case rekey.Gone:
		return permit.MayReach(r.Names().Root(req.Owner))
	default:
		return r.checkFormerHolder(req, permit)
	}
}

// checkFormerHolder keeps the traces at a name's former place from a key that may not
// use the owner who lives there.
func (r *Rules) checkFormerHolder(req *wire.Request, permit access.Permit) *memory.Error {
	if len(req.Ops) == 0 || req.Ops[0].Kind != wire.GetTraces {
		return nil
	}
	if holder, live := r.formerHolder(req.Owner, req.Ops[0].Row.Place); live {
		return permit.MayReach(holder)
	}
	return nil
}
