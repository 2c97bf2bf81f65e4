package proof

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A saver with a template stores memory.OwnerLabel in a thread's id. One without stores the name
// that the owner had at that time. An erase that has another of these would miss the thread.

// mayMissConversation reports whether an erase needs doubtSpellings.
func mayMissConversation(op wire.Op) bool {
	return op.Kind.Erases() && op.Namespace.ConversationID() != nil
}

// doubtSpellings refuses an erase in a thread that has nothing, if it would take something under another spelling of that thread's id.
func (s prover) doubtSpellings(req *wire.Request, op *wire.Op) (doubts []doubt) {
	if !mayMissConversation(*op) {
		return nil
	}
	labels, names := op.Namespace.Labels(), s.namesInIDs(req.Owner)
	for _, end := range endsOfID(labels) {
		given := memory.NewNamespace(labels[:end]...)
		for _, id := range spellings(given.ConversationID(), names) {
			stored := memory.NewNamespace(slices.Concat([]string{memory.Conversations, id}, labels[end:])...)
			if stored == op.Namespace {
				continue
			}
			era := s.eraOf(req, stored)
			meant := []rowSearch{s.searchShown(stored, era)}
			if op.Kind == wire.EraseKey {
				name, _ := s.names().Resolve(memory.Name{Owner: req.Owner, Namespace: stored, Key: op.Key})
				meant = []rowSearch{s.searchNamed(name)}
			} else if len(s.rules.Renames) > 0 { // a re-key below the id leaves the thread's name live, but may have taken all its records
				meant = append(meant, s.searchMoved(stored, era))
			}
			for _, against := range meant {
				unless := s.searchCovered(given, s.eraOf(req, given))
				doubts = append(doubts, doubt{unless: unless, against: against, refusal: func(record) *memory.Error { return errConversation }})
			}
		}
	}
	return doubts
}

// doubtMovedConversation is for conversations that a re-key below store floor 7 has taken out of the saver's sight.
// A later one may bring them back, so an erase under their new names is judged as it would be under their former ones.
func (s prover) doubtMovedConversation(req *wire.Request, op *wire.Op) (doubts []doubt) {
	if op.Kind == wire.EraseOwner || op.Namespace.InsideConversation() {
		return nil
	}
	formers := s.underOtherNames(req, op)
	if op.Kind == wire.EraseNamespace && slices.ContainsFunc(formers, mayMissConversation) {
		doubts = s.doubtMovedSpellings(req, op)
	}
	doubts = append(doubts, s.doubtPartLeft(req, op)...)
	for _, former := range formers {
		if former.Namespace.InsideConversation() {
			part := s.searchGiven(req, op)
			given := part.fits
			part.inner, part.fits = true, func(r record) bool { return given(r) && s.wasInConversation(r[0]) }
			doubts = append(doubts, doubt{against: part, refusal: func(record) *memory.Error { return errMovedPart(former.Namespace) }})
		}
		if op.Namespace.ConversationID() == nil {
			doubts = slices.Concat(doubts, s.doubtConversation(req, &former), s.doubtSpellings(req, &former))
		}
	}
	return doubts
}

// doubtMovedSpellings tries the other spellings of an id where it lies now. The former name does not do for that
// if a re-key has taken only namespaces below the id, since an erase of the whole thread then has none.
func (s prover) doubtMovedSpellings(req *wire.Request, op *wire.Op) (doubts []doubt) {
	labels, names := op.Namespace.Labels(), s.namesInIDs(req.Owner)
	for at := range labels {
		parts := strings.Split(strings.Join(labels[at:], "/"), "/")
		for _, id := range spellings(parts, names) {
			stored := memory.NewNamespace(slices.Concat(labels[:at], []string{id})...)
			if stored == op.Namespace {
				continue
			}
			against := s.searchShown(stored, s.eraOf(req, stored))
			shown := against.fits
			against.fits = func(r record) bool { return shown(r) && s.wasInConversation(r[0]) }
			doubts = append(doubts, doubt{unless: s.searchGiven(req, op), against: against, refusal: func(record) *memory.Error { return errConversation }})
		}
	}
	return doubts
}

// doubtPartLeft refuses the erase of a thread from which a re-key has taken a part, since that part would stay.
func (s prover) doubtPartLeft(req *wire.Request, op *wire.Op) []doubt {
	if op.Kind != wire.EraseNamespace || !mayMissConversation(*op) || len(s.rules.Renames) == 0 {
		return nil
	}
	left := s.searchMoved(op.Namespace, s.eraOf(req, op.Namespace))
	moved := left.fits
	left.inner = true
	left.fits = func(r record) bool {
		return moved(r) && !r[0].Namespace.InsideConversation() && s.wasInConversation(r[0])
	}
	return []doubt{{against: left, refusal: func(record) *memory.Error { return errPartLeft }}}
}

var errPartLeft = memory.Errorf(memory.Conflict, "a re-key has moved a part of this conversation elsewhere, and that would stay; nothing was erased. "+
	"Re-key the part back, or first erase it by its former name and say so with `part`")

// namesInIDs returns all that a saver may have stored for an owner in a thread's id.
func (s prover) namesInIDs(owner string) []string {
	current, _ := s.names().ResolveOwner(owner)
	return slices.Concat([]string{memory.OwnerLabel, current}, s.names().OtherNames(current))
}

// underOtherNames returns an erase as it would be under each name that its key or its namespace has had.
func (s prover) underOtherNames(req *wire.Request, op *wire.Op) (erases []wire.Op) {
	given := req.NameOf(op)
	if op.Kind == wire.EraseNamespace {
		given = rekey.AnyKeyIn(req.Owner, op.Namespace)
	}
	current, _ := s.names().Resolve(given)
	names := s.names().Lasting().Aliases(current)
	if op.Kind == wire.EraseNamespace { // a re-key of keys gives that general name no twin
		for _, ns := range s.names().FormerNamespaces(current.Owner, op.Namespace) {
			if name := rekey.AnyKeyIn(current.Owner, ns); !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		erase := wire.Op{Kind: op.Kind, Namespace: name.Namespace}
		if op.Kind == wire.EraseKey {
			erase.Key = name.Key
		}
		if name.Owner == current.Owner {
			erases = append(erases, erase)
		}
	}
	return erases
}

func (s prover) wasInConversation(live memory.Name) bool {
	return slices.ContainsFunc(s.names().Lasting().Aliases(live), func(n memory.Name) bool { return n.Namespace.InsideConversation() })
}

func errMovedPart(former memory.Namespace) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, "this erase would take only a part of a conversation that a re-key has moved; nothing was erased. "+
		"Erase the whole conversation. If you do mean a part, erase it by its former name, in %s, and say so with `part`", former)
}

// endsOfID returns where a thread's id may end: after one label, or after all that come before the saver's own.
func endsOfID(labels []string) []int {
	const afterOne = 2
	end := len(labels)
	if at := slices.IndexFunc(labels[afterOne:], memory.IsConversationPart); at >= 0 {
		end = afterOne + at
	}
	return slices.Compact([]int{afterOne, end})
}

// maxPlaces is how many of the owner's names in one id are tried in other spellings. Each spelling is a copy of the whole id.
const maxPlaces = memory.MaxLabels

// spellings returns an id as it is, and with each of the names in place of any one of them.
func spellings(parts, names []string) []string {
	ids := []string{strings.Join(parts, "/")}
	places, _ := placesOf(names, parts)
	for _, at := range places {
		for _, name := range names {
			if name != parts[at] {
				ids = append(ids, strings.Join(slices.Concat(parts[:at], []string{name}, parts[at+1:]), "/"))
			}
		}
	}
	return ids
}

// placesOf returns the first maxPlaces at which an id has any of some names, and reports whether those are all.
func placesOf(names, parts []string) (places []int, all bool) {
	for at, part := range parts {
		if !slices.Contains(names, part) {
			continue
		}
		if len(places) == maxPlaces {
			return places, false
		}
		places = append(places, at)
	}
	return places, true
}

// doubtUntriedSpellings refuses an erase in a thread that has nothing, if its id has too many spellings to show that it misses nothing.
func (s prover) doubtUntriedSpellings(req *wire.Request, op *wire.Op) []doubt {
	if !mayMissConversation(*op) {
		return nil
	}
	labels := op.Namespace.Labels()
	thread := memory.NewNamespace(labels[:slices.Max(endsOfID(labels))]...)
	if _, all := placesOf(s.namesInIDs(req.Owner), thread.ConversationID()); all {
		return nil
	}
	unless := s.searchCovered(thread, s.eraOf(req, thread))
	return []doubt{{unless: unless, stands: true, refusal: func(record) *memory.Error { return errTooManySpellings }}}
}

var errTooManySpellings = memory.Errorf(memory.TooLarge, "no conversation has this id, and it has the owner's name more than %d times, "+
	"which is past the limit for trying its other spellings; nothing was erased. Give the id as a list of the owner's namespaces shows it", maxPlaces)
