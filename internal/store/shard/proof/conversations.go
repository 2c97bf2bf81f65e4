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
	if s.rules.StoreFence() < memory.WholeConversations || !mayMissConversation(*op) {
		return nil
	}
	current, _ := s.names().ResolveOwner(req.Owner)
	names := slices.Concat([]string{memory.OwnerLabel, current}, s.names().OtherNames(current))
	labels := op.Namespace.Labels()
	for _, end := range endsOfID(labels) {
		given := memory.NewNamespace(labels[:end]...)
		for _, id := range spellings(given.ConversationID(), names) {
			stored := memory.NewNamespace(slices.Concat([]string{memory.Conversations, id}, labels[end:])...)
			if stored == op.Namespace {
				continue
			}
			against := s.searchShown(stored, s.eraOf(req, stored))
			if op.Kind == wire.EraseKey {
				name, _ := s.names().Resolve(memory.Name{Owner: req.Owner, Namespace: stored, Key: op.Key})
				against = s.searchNamed(name)
			}
			unless := s.searchCovered(given, s.eraOf(req, given))
			doubts = append(doubts, doubt{unless: unless, against: against, refusal: func(record) *memory.Error { return errConversation }})
		}
	}
	return doubts
}

// doubtMovedConversation is for conversations that a re-key below store floor 7 has taken out of the saver's sight.
// A later one may bring them back, so an erase under their new names is judged as it would be under their former ones.
func (s prover) doubtMovedConversation(req *wire.Request, op *wire.Op) (doubts []doubt) {
	if s.rules.StoreFence() < memory.WholeConversations || op.Kind == wire.EraseOwner || op.Namespace.InsideConversation() {
		return nil
	}
	for _, former := range s.underOtherNames(req, op) {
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

// spellings returns an id as it is, and with each of the names in place of any one of them.
func spellings(parts, names []string) []string {
	ids := []string{strings.Join(parts, "/")}
	for at, part := range parts {
		if !slices.Contains(names, part) {
			continue
		}
		for _, name := range names {
			if name != part {
				ids = append(ids, strings.Join(slices.Concat(parts[:at], []string{name}, parts[at+1:]), "/"))
			}
		}
	}
	return ids
}
