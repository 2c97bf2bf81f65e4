package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// From store version 5 on, an erase applies as its leader's Proof has aimed it. An entry without an
// Aim applies as in version 4: it was proved before the fence, or its shard has had no re-key.

func (s *State) logsAims() bool { return s.StoreFence() >= memory.PlainVersion }

// Aim returns what to log with a request that its Proof has not refused. The Proof may be nil.
func (s *State) Aim(p *Proof) *wire.Aim {
	if p == nil || !s.logsAims() || !p.req.Erases() {
		return nil
	}
	return &wire.Aim{Renames: p.basis.names.Renames, Open: p.basis.names.Open, Era: int(p.era)}
}

// checkAim refuses an erase that a re-key has overtaken. That is not remembered, so the next attempt is proved anew.
func (st *step) checkAim() *memory.Error {
	if now := st.names().Moment(0); st.aim != nil && (st.aim.Renames != now.Renames || st.aim.Open != now.Open) {
		return memory.Errorf(memory.Unavailable, "a migration changed names while the erase was being checked; try again")
	}
	return nil
}

// checkErase is what is left for the log to refuse.
func (w *writing) checkErase(op *wire.Op) *memory.Error {
	if w.aim != nil || !w.strict() {
		return nil
	}
	return cmp.Or(w.checkMeaning(w.owner, w.req, op), w.checkOwnerLabel(w.owner, w.req, op))
}

// aimed returns the moment by which an erase of a namespace chooses its records.
func (w *writing) aimed(ns memory.Namespace) erase.Moment {
	switch {
	case w.aim != nil:
		return w.names().Exactly(w.time, rekey.Era(w.aim.Era))
	case w.strict():
		return w.names().Exactly(w.time, w.meaningInVersion4(w.req, ns).Era)
	}
	return w.names().Moment(w.time)
}
