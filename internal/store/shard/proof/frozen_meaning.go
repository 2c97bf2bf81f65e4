package proof

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// This file applies the erases of store versions 3 and 4, so its answers must not change.
// Its refusals are remembered, so they hold no name.

var (
	errReused = memory.Errorf(memory.Conflict, "migrations have retired this name, and it has belonged to different records "+
		"at different times; nothing was erased. Erase what you mean by its current name")
	errPartlyRetired = memory.Errorf(memory.Conflict, "a migration has retired the namespace for some records, and others are "+
		"stored in it; nothing was erased. Erase those by key, or the ones that have moved by their current namespace")
	errWithdrawn = memory.Errorf(memory.Conflict, "the namespace is empty, but a rollback has taken records out of it that live on "+
		"under their earlier names; nothing was erased. Erase those by key, or by their current namespace")
)

// meaningInVersion4 returns what one of the namespaces of a request's owner stands for.
func (s prover) meaningInVersion4(req *wire.Request, ns memory.Namespace) rekey.Version4Meaning {
	owner, _ := s.names().ResolveOwner(req.Owner)
	return s.names().MeaningInVersion4(owner, ns, req.Lease.Versions.App)
}

// checkMeaning refuses an erase by a name that could mean two things.
func (s prover) checkMeaning(o *barrier.Owner, req *wire.Request, op *wire.Op) *memory.Error {
	owner, status := s.names().ResolveOwner(req.Owner)
	switch {
	case s.names().AmbiguousOwner(req.Owner):
		return errReused
	case status == rekey.Gone || op.Kind == wire.EraseOwner:
		return nil
	case op.Kind == wire.EraseKey:
		if s.names().Ambiguous(memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}) {
			return errReused
		}
		return nil
	}
	m := s.meaningInVersion4(req, op.Namespace)
	if !m.Retired && !m.Mixed && m.Withdrawn == nil {
		return nil
	}
	mayHold := func(era rekey.Era) bool {
		// Store version 3 takes a doubt for a yes. Otherwise the leader's proof has settled it.
		holds, sure := o.HoldsFurther(op.Namespace, era)
		return holds || !sure && s.rules.StoreFence() == memory.StrictVersion
	}
	switch shows, sure := o.Holds(op.Namespace, s.names().Era()); {
	case m.Reused, m.Mixed && !shows && sure:
		return errReused
	case m.Retired && (shows || !sure):
		return errPartlyRetired
	case !shows && slices.ContainsFunc(m.Withdrawn, mayHold):
		return errWithdrawn
	}
	return nil
}

// CheckAsVersion4 is the log's refusal of an erase that has no Aim.
func CheckAsVersion4(r *rules.Rules, o *barrier.Owner, req *wire.Request, op *wire.Op) *memory.Error {
	return cmp.Or(prover{r}.checkMeaning(o, req, op), prover{r}.checkOwnerLabel(o, req, op))
}

// EraInVersion4 is where the log aims such an erase of a namespace.
func EraInVersion4(r *rules.Rules, req *wire.Request, ns memory.Namespace) rekey.Era {
	return prover{r}.meaningInVersion4(req, ns).Era
}
