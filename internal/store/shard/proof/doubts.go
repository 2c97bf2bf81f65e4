package proof

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// This file says what a Proof must settle about re-keys. A name that shows a record means just
// what it shows, so every record can be erased. The words of these refusals are not logged,
// so they may hold names.

// doubtMeaning returns the ways in which migrations may have made an erase wrong.
func (s prover) doubtMeaning(p *Proof, op *wire.Op) []doubt {
	names, req := s.names(), p.req
	owner, status := names.ResolveOwner(req.Owner)
	switch {
	case names.AmbiguousOwner(req.Owner), s.rules.ImportsKnownFrom() != 0 && names.SharedOwner(req.Owner):
		return refuseWith(errReused)
	case status == rekey.Gone || op.Kind == wire.EraseOwner:
		return nil
	case op.Kind == wire.EraseNamespace:
		doubts := s.doubtNamespace(p, owner, op.Namespace)
		return append(doubts, s.doubtKeysLeft(p, owner, op.Namespace)...)
	case names.Ambiguous(memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}):
		return refuseWith(errReused)
	}
	return s.doubtKey(req, req.NameOf(op))
}

func refuseWith(refusal *memory.Error) []doubt {
	return []doubt{{stands: true, refusal: func(record) *memory.Error { return refusal }}}
}

func (s prover) doubtKey(req *wire.Request, name memory.Name) []doubt {
	others, proved := s.names().VouchesForKey(name)
	if proved && others == nil {
		return nil
	}
	d := doubt{stands: !proved, refusal: s.errInDoubt(req, name.Namespace)}
	if s.rules.CheckName(name) == nil {
		d.unless = s.searchNamed(name)
	}
	if proved {
		d.against = s.searchReached(others...)
	}
	return []doubt{d}
}

// doubtNamespace also aims the erase.
func (s prover) doubtNamespace(p *Proof, owner string, ns memory.Namespace) []doubt {
	names, caller, now := s.names(), p.req.Lease.Versions.App, s.names().Era()
	m := names.Meaning(owner, ns, caller)
	p.era = m.Era
	former := names.FormerEras(owner, ns, m, caller)
	d := doubt{against: s.searchLeft(ns, m.Era, former...), refusal: s.errInDoubt(p.req, ns)}
	if m.Status == rekey.InDoubt || names.Outdated(p.req.Owner, ns, m) {
		d.against, d.stands = s.searchMoved(ns, m.Era), true
	} else if m.Status == rekey.Live && former == nil {
		return nil
	}
	if owner == p.req.Owner { // a record that it shows proves it live
		d.unless, d.cleared = s.searchShown(ns, now), func() { p.era = now }
	}
	if m.Status != rekey.Retired {
		return []doubt{d}
	}
	doubts := []doubt{d, {unless: d.unless, against: s.searchCovered(ns, now), refusal: func(record) *memory.Error { return errPartlyRetired }}}
	if m.Withdrawn { // its release may still mean what the rollback took out
		left := s.searchLeft(ns, now, m.Era)
		isLeft := left.fits
		left.fits = func(r record) bool { return p.era == now && isLeft(r) }
		doubts = append(doubts, doubt{against: left, refusal: func(record) *memory.Error { return errMeantByRelease }})
	}
	return doubts
}

// doubtKeysLeft refuses an aimed erase that would take nothing, while keys that have left its namespace live on.
func (s prover) doubtKeysLeft(p *Proof, owner string, ns memory.Namespace) []doubt {
	aim, now := p.era, s.names().Era()
	left := slices.DeleteFunc(s.names().KeysLeft(owner, ns), func(era rekey.Era) bool { return era == aim })
	if len(left) == 0 {
		return nil
	}
	taken := s.searchCovered(ns, aim)
	taken.fits = func(r record) bool { return s.covers(aim, ns, r) || s.covers(now, ns, r) }
	return []doubt{{unless: taken, against: s.searchLeft(ns, aim, left...), refusal: s.errInDoubt(p.req, ns)}}
}

var errMeantByRelease = memory.Errorf(memory.Conflict, "this version's migration was rolled back, so the namespace may mean its own records, or also those that went back; "+
	"nothing was erased. Erase by key, or as another version, to which it means only its own")

// searchNamed is for the record with a live name.
func (s prover) searchNamed(live memory.Name) rowSearch {
	origin := s.names().Origin(live)
	return rowSearch{among: []rows{called(live)}, isLookup: true, fits: func(r record) bool { return s.names().Origin(r[0]) == origin }}
}

// searchReached is for a record that an erase of any of some live names would cover.
func (s prover) searchReached(live ...memory.Name) (found rowSearch) {
	origins := map[memory.Source]bool{}
	for _, name := range live {
		origin := s.names().Origin(name)
		origins[origin], found.among = true, append(found.among, called(name), derivedFrom(origin))
	}
	found.fits = func(r record) bool {
		return slices.ContainsFunc(r, func(name memory.Name) bool { return origins[s.names().Origin(name)] })
	}
	return found
}

// searchShown is for a record that a read of a namespace showed in an era.
func (s prover) searchShown(ns memory.Namespace, era rekey.Era) rowSearch {
	scope := s.names().Reach(ns, era != s.names().Era())
	return rowSearch{among: []rows{storedUnder(scope)}, fits: func(r record) bool { return s.names().Shows(era, ns, r[0]) }}
}

// searchCovered is searchShown, and also for what is derived from such a record.
func (s prover) searchCovered(ns memory.Namespace, era rekey.Era) rowSearch {
	found := s.searchShown(ns, era)
	found.among = append(found.among, derivedFrom(memory.Source{Namespace: ns}))
	found.fits = func(r record) bool { return s.covers(era, ns, r) }
	return found
}

// searchLeft is for a record that an erase of a namespace would leave, though one aimed
// at any of some other eras would cover it.
func (s prover) searchLeft(ns memory.Namespace, aim rekey.Era, others ...rekey.Era) rowSearch {
	if others == nil {
		return rowSearch{}
	}
	found := s.searchCovered(ns, others[0])
	found.fits = func(r record) bool {
		return !s.covers(aim, ns, r) && slices.ContainsFunc(others, func(other rekey.Era) bool { return s.covers(other, ns, r) })
	}
	return found
}

// searchMoved is for a record that a commit has taken out of a namespace, and that it did not show in an era.
func (s prover) searchMoved(ns memory.Namespace, era rekey.Era) rowSearch {
	return rowSearch{among: []rows{storedUnder(s.names().Reach(ns, true))}, fits: func(r record) bool {
		for _, shown := range s.names().Lasting().Shown(r[0]) {
			if ns.Covers(shown) {
				return !s.names().Shows(era, ns, r[0])
			}
		}
		return false
	}}
}

func (s prover) covers(era rekey.Era, ns memory.Namespace, r record) bool {
	return slices.ContainsFunc(r, func(name memory.Name) bool { return s.names().Shows(era, ns, name) })
}

func (s prover) errInDoubt(req *wire.Request, ns memory.Namespace) func(record) *memory.Error {
	return func(found record) *memory.Error {
		const problem = "after %s, this name may mean more than one set of records; nothing was erased. "
		owner, _ := s.names().ResolveOwner(req.Owner)
		if found == nil {
			return memory.Errorf(memory.Conflict, problem+"List the records of %q, and erase those that you mean by the names that the list shows", s.names().Blame(ns), owner)
		}
		return memory.Errorf(memory.Conflict, problem+"Some that it may mean are now in %s of %q; erase what you mean by its current name", s.names().Blame(ns), found[0].Namespace, owner)
	}
}
