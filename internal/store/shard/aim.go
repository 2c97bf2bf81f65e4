package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard/proof"
	"github.com/lanternway/lethe/internal/wire"
)

// From store version 5 on, an erase applies as its leader's Proof has aimed it. An entry without an
// Aim applies as in version 4: it was proved before the fence, or its shard has had no re-key.

// A Proof is a leader's case for logging a request's erases.
type Proof struct {
	*proof.Proof
	req *wire.Request
}

// NewProof returns one that has yet to be made, or nil if the request needs none.
func (s *State) NewProof(req *wire.Request) *Proof {
	if _, refusal := s.admit(req); refusal == nil && s.binary >= memory.StrictVersion {
		if p := proof.New(s.rules, req); p != nil {
			return &Proof{p, req}
		}
	}
	return nil
}

// Stands reports whether names still mean what they did when the proof began.
func (p *Proof) Stands(s *State) bool { return p.Proof.Stands(s.rules) }

// Prove makes the next slice of a proof that Stands. The reader goes with the State.
func (s *State) Prove(r packed.Reader, p *Proof, present memory.Time) error {
	now := max(s.time, present) // by which records have run out when the entry applies
	o := barrier.Read(r, s.rules.Barrier(), now, now).Owner(s.Place(p.req.Owner))
	// The log must still know a repeat by the time that it applies.
	return p.Prove(s.rules, o, func() bool {
		return s.findRequest(r, nil, &s.work.Windows, o.Place(), p.req.ID, p.req.Date(), now.Add(notAfterSlack)) != nil
	})
}

// Aim returns what to log with a request that its Proof has not refused. The Proof may be nil.
func (s *State) Aim(p *Proof) *wire.Aim {
	if p == nil || s.StoreFence() < memory.PlainVersion || !p.req.Erases() {
		return nil
	}
	return p.Aim()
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
	return proof.CheckAsVersion4(w.rules, w.owner, w.req, op)
}

// aimed returns the moment by which an erase of a namespace chooses its records.
func (w *writing) aimed(ns memory.Namespace) erase.Moment {
	switch {
	case w.aim != nil:
		return w.names().Exactly(w.time, rekey.Era(w.aim.Era))
	case w.strict():
		return w.names().Exactly(w.time, proof.EraInVersion4(w.rules, w.req, ns))
	}
	return w.names().Moment(w.time)
}

// MayRename reports whether an entry of this kind may change what an erase covers.
func (s *State) MayRename(kind wire.EntryKind) bool {
	return kind == wire.MigrationEntry || kind == wire.FenceEntry ||
		kind == wire.MigrateEntry && s.work.Migration.Phase == wire.Restore || // the last batch ends the rollback
		kind == wire.BackupEntry && s.Closed()
}
