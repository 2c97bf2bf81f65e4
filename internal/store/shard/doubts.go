package shard

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// This file says what a Proof must settle. A live name that shows a record means just
// what it shows, so every record can be erased. The words of these refusals are not
// logged, so they may hold names.

// doubtMeaning returns the ways in which migrations may have made an erase wrong.
func (s *State) doubtMeaning(req *wire.Request, op *wire.Op) []doubt {
	switch _, status := s.names().ResolveOwner(req.Owner); {
	case (!s.strict() || s.importsKnownFrom() != 0) && s.names().SharedOwner(req.Owner):
		return []doubt{{refusal: func(record) *memory.Error { return errReused }}}
	case status == rekey.Gone || op.Kind == wire.EraseOwner:
		return nil
	case op.Kind == wire.EraseKey:
		return s.doubtKey(req, nameOf(req, op))
	}
	return s.doubtNamespace(req, op.Namespace)
}

func (s *State) doubtKey(req *wire.Request, name memory.Name) []doubt {
	others, proved := s.names().VouchesForKey(name)
	if proved && others == nil {
		return nil
	}
	d := doubt{refusal: s.errInDoubt(req)}
	if s.checkName(name) == nil {
		d.unless = s.searchNamed(name)
	}
	if proved {
		d.against = s.searchReached(others...)
	}
	return []doubt{d}
}

func (s *State) doubtNamespace(req *wire.Request, ns memory.Namespace) (doubts []doubt) {
	names, m := s.names(), s.meaning(req, ns)
	eras, proved := names.Vouches(req.Owner, ns, m, req.Lease.Versions.App)
	if !proved {
		return []doubt{{refusal: s.errInDoubt(req)}}
	}
	aim := names.Exactly(s.time, m.Era)
	if eras != nil {
		var others []erase.Moment
		for _, era := range eras {
			others = append(others, names.Exactly(s.time, era))
		}
		d := doubt{against: s.searchLeft(ns, aim, others...), refusal: s.errInDoubt(req)}
		if s.checkOwner(req.Owner) == nil && !m.Retired {
			d.unless = s.searchShown(ns, m.Era)
		}
		doubts = append(doubts, d)
	}
	for _, era := range m.Withdrawn {
		doubts = append(doubts, doubt{unless: s.searchShown(ns, m.Era), against: s.searchShown(ns, era), refusal: func(record) *memory.Error { return errWithdrawn }})
	}
	if old := names.Moment(s.time); !s.strict() {
		if names.Strays(ns, m) {
			doubts = append(doubts, doubt{against: s.searchLeft(ns, aim, old), refusal: errOldRule("also destroy")})
		}
		if m.Retired {
			doubts = append(doubts, doubt{against: s.searchLeft(ns, old, aim), refusal: errOldRule("miss")})
		}
	}
	return doubts
}

// doubtSize gives the true cause where the log of store version 3 would give up its own
// search for what a rollback has left, and refuse as if it had found something.
func (s *State) doubtSize(o *barrier.Owner, req *wire.Request, op *wire.Op) []doubt {
	if s.StoreFence() != memory.StrictVersion || op.Kind != wire.EraseNamespace {
		return nil
	}
	m := s.meaning(req, op.Namespace)
	if !slices.ContainsFunc(m.Withdrawn, func(era rekey.Era) bool { _, sure := o.HoldsFurther(op.Namespace, era); return !sure }) {
		return nil
	}
	return []doubt{{unless: s.searchShown(op.Namespace, m.Era), refusal: func(record) *memory.Error { return errTooManyToSearch }}}
}

// Clients would take needs_floor for floor 2, and send a batch again in its terms.
var errTooManyToSearch = memory.Errorf(memory.Conflict, "the namespace is empty, and below store floor %[1]d this owner has too many records to show that a rollback "+
	"has left none of it elsewhere; nothing was erased. Erase by key, or run `lethe floor raise --fleet store %[1]d`", memory.MendedVersion)

// doubtSpelling is checkOwnerLabel for records that are gone, and have left others
// that were derived from them.
func (s *State) doubtSpelling(req *wire.Request, op *wire.Op) (doubts []doubt) {
	for at, label := range op.Namespace.Labels() {
		if label != req.Owner || op.Namespace.HasOwnerLabel() {
			continue
		}
		d := doubt{refusal: func(record) *memory.Error { return errOwnerLabel(at) }}
		stored := op.Namespace.WithOwnerLabel(at)
		if op.Kind == wire.EraseKey {
			given, _ := s.names().Resolve(nameOf(req, op))
			meant, _ := s.names().Resolve(memory.Name{Owner: req.Owner, Namespace: stored, Key: op.Key})
			d.unless, d.against = s.searchNamed(given), s.searchReached(meant)
		} else {
			aim := s.names().Exactly(s.time, s.meaning(req, stored).Era)
			d.unless = s.searchShown(op.Namespace, s.meaning(req, op.Namespace).Era)
			d.against = s.searchIn(stored, func(r record) bool { return s.covers(aim, stored, r) })
		}
		doubts = append(doubts, d)
	}
	return doubts
}

// searchNamed is for the record with a live name.
func (s *State) searchNamed(live memory.Name) rowSearch {
	origin := s.names().Origin(live)
	return rowSearch{among: []rows{called(live)}, fits: func(r record) bool { return s.names().Origin(r[0]) == origin }}
}

// searchReached is for a record that an erase of any of some live names would cover.
func (s *State) searchReached(live ...memory.Name) (found rowSearch) {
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
func (s *State) searchShown(ns memory.Namespace, era rekey.Era) rowSearch {
	scope := s.names().Reach(ns, era != s.names().Era())
	return rowSearch{among: []rows{storedUnder(scope)}, fits: func(r record) bool { return s.names().Shows(era, ns, r[0]) }}
}

// searchLeft is for a record that an erase of a namespace would leave, though one with
// any of some other aims would cover it.
func (s *State) searchLeft(ns memory.Namespace, aim erase.Moment, others ...erase.Moment) rowSearch {
	return s.searchIn(ns, func(r record) bool {
		return !s.covers(aim, ns, r) && slices.ContainsFunc(others, func(other erase.Moment) bool { return s.covers(other, ns, r) })
	})
}

// searchIn looks at all that a namespace has ever shown, and at what is derived from that.
func (s *State) searchIn(ns memory.Namespace, fits func(record) bool) rowSearch {
	return rowSearch{among: []rows{storedUnder(s.names().Reach(ns, true)), derivedFrom(memory.Source{Namespace: ns})}, fits: fits}
}

func (s *State) covers(aim erase.Moment, ns memory.Namespace, r record) bool {
	return slices.ContainsFunc(r, func(name memory.Name) bool { return s.names().Covers(aim, ns, name) })
}

func (s *State) errInDoubt(req *wire.Request) func(record) *memory.Error {
	const problem = "after the migrations so far, this name may mean more than one set of records; nothing was erased. "
	return func(found record) *memory.Error {
		owner, _ := s.names().ResolveOwner(req.Owner)
		if found == nil {
			return memory.Errorf(memory.Conflict, problem+"List the records of %q, and erase those that you mean by the names that the list shows", owner)
		}
		return memory.Errorf(memory.Conflict, problem+"Some that it may mean are now in %s of %q; erase what you mean by its current name", found[0].Namespace, owner)
	}
}

func errOldRule(harm string) func(record) *memory.Error {
	return func(found record) *memory.Error {
		where := ""
		if found != nil {
			where = fmt.Sprint(", some of them to ", found[0].Namespace)
		}
		return memory.Errorf(memory.NeedsFloor, "below store floor %[1]d, this erase would %[2]s records that a migration has taken out of the namespace%[3]s; "+
			"nothing was erased. Erase by key or by narrower, current namespaces, or run `lethe floor raise --fleet store %[1]d`",
			memory.StrictVersion, harm, where)
	}
}
