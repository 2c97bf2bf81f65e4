package proof

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// An erase takes its name as plain text. This file has the ways in which its caller may not:
// by spelling out the owner where LangGraph's store has memory.OwnerLabel, by giving a conversation's id
// otherwise than its saver does, and by a wildcard.
// Such an erase would miss its records and still get a receipt, so a Proof refuses it.

// mayBeMisspelled reports whether a request has an erase of such a kind.
func mayBeMisspelled(req *wire.Request) bool {
	return slices.ContainsFunc(req.Ops, func(op wire.Op) bool {
		return op.Kind.Erases() && (slices.Contains(op.Namespace.Labels(), req.Owner) || len(conversationsMeant(req, &op)) > 0 || wildcardIn(&op) != "")
	})
}

func (s prover) doubtOwnerLabel(req *wire.Request, op *wire.Op) (doubts []doubt) {
	for at, label := range op.Namespace.Labels() {
		if label != req.Owner || op.Namespace.HasOwnerLabel() {
			continue
		}
		refusal := func(record) *memory.Error { return errOwnerLabel(at) }
		stored, given := op.Namespace.WithOwnerLabel(at), s.searchGiven(req, op)
		// The records that were meant may have expired, and left others derived from them.
		above, meant := memory.NewNamespace(stored.Labels()[:at+1]...), s.searchCovered(stored, s.eraOf(req, stored))
		if op.Kind == wire.EraseKey {
			current, _ := s.names().Resolve(memory.Name{Owner: req.Owner, Namespace: stored, Key: op.Key})
			meant = s.searchReached(current)
		} else {
			doubts = append(doubts, doubt{against: s.searchShown(stored, s.eraOf(req, stored)), refusal: refusal})
		}
		for _, against := range []rowSearch{s.searchShown(above, s.eraOf(req, above)), s.searchShown(stored, s.eraOf(req, stored)), meant} {
			doubts = append(doubts, doubt{unless: given, against: against, refusal: refusal})
		}
	}
	return doubts
}

// conversationsMeant returns the other namespaces that the saver may have for the id which an erase spells.
func conversationsMeant(req *wire.Request, op *wire.Op) []memory.Namespace {
	if op.Kind == wire.EraseKey || !mayMissConversation(*op) {
		return nil
	}
	parts := op.Namespace.ConversationID()
	meant := []memory.Namespace{memory.Conversation(parts)}
	places, _ := placesOf([]string{memory.OwnerLabel, req.Owner}, parts)
	for _, at := range places {
		with := func(other string) memory.Namespace {
			return memory.Conversation(slices.Concat(parts[:at], []string{other}, parts[at+1:]))
		}
		switch {
		case parts[at] == memory.OwnerLabel: // a saver without a template keeps the name
			meant = append(meant, with(req.Owner))
		case !slices.Contains(parts, memory.OwnerLabel):
			meant = append(meant, with(memory.OwnerLabel))
		}
	}
	return slices.DeleteFunc(meant, func(ns memory.Namespace) bool { return ns == op.Namespace })
}

var errConversation = memory.Errorf(memory.InvalidRequest,
	`%s; nothing was erased. Give the labels as in ["%s", "%s/trip"], with the owner's name as a list shows it if the saver has no template, or call its delete_thread`,
	memory.ConversationAdvice, memory.Conversations, memory.OwnerLabel)

// doubtConversation refuses an erase that covers nothing, and spells the id of a conversation.
func (s prover) doubtConversation(req *wire.Request, op *wire.Op) (doubts []doubt) {
	for _, stored := range conversationsMeant(req, op) {
		against := s.searchShown(stored, s.eraOf(req, stored))
		doubts = append(doubts, doubt{unless: s.searchGiven(req, op), against: against, refusal: func(record) *memory.Error { return errConversation }})
	}
	return doubts
}

// doubtWildcard refuses an erase that covers nothing as text, and something as a pattern. A caller
// who may not read is refused even without that, or it could spell out names by its refusals.
func (s prover) doubtWildcard(p *Proof, op *wire.Op) []doubt {
	req, wildcard := p.req, wildcardIn(op)
	if wildcard == "" {
		return nil
	}
	fits := asPattern(req, op)
	everFit := func(live memory.Name) bool { return slices.ContainsFunc(s.names().Aliases(live), fits) }
	d := doubt{against: rowSearch{among: []rows{storedUnder(barrier.Anywhere)}, fits: func(r record) bool { return slices.ContainsFunc(r, everFit) }}}
	d.against.patterns = (len(op.Namespace.Labels()) + 1) * (1 + len(s.rules.Renames)) // each re-key may have left an alias
	if d.unless = s.searchCovered(op.Namespace, s.eraOf(req, op.Namespace)); op.Kind == wire.EraseKey {
		current, _ := s.names().Resolve(req.NameOf(op))
		d.unless = s.searchReached(current)
	}
	if p.Blind {
		d.against, d.stands = rowSearch{}, true
	}
	d.refusal = func(record) *memory.Error {
		return memory.Errorf(memory.InvalidRequest, "an erase takes %q as plain text and not as a pattern, and no memory has that name; "+
			"nothing was erased. List the namespaces or keys that fit and erase each, or erase their parent", wildcard)
	}
	return []doubt{d}
}

// asPattern returns a test of what an erase would cover, if a wildcard stood for any text, and a label of stars for any number of labels.
func asPattern(req *wire.Request, op *wire.Op) func(memory.Name) bool {
	labels, key := op.Namespace.Labels(), memory.AsPattern(op.Key)
	var patterns []func(string) bool
	for _, label := range labels {
		patterns = append(patterns, memory.AsPattern(label))
	}
	return func(name memory.Name) bool {
		has := name.Namespace.Labels()
		spans := make([]bool, len(has)+1) // whether the patterns so far fit so many labels
		spans[0] = true
		for i, fits := range patterns {
			if strings.Trim(labels[i], "*") == "" && labels[i] != "" {
				for n := range has {
					spans[n+1] = spans[n+1] || spans[n]
				}
				continue
			}
			for n, label := range slices.Backward(has) {
				spans[n+1] = spans[n] && (fits(label) || label == memory.OwnerLabel && fits(req.Owner) || label == name.Owner && fits(memory.OwnerLabel))
			}
			spans[0] = false
		}
		if op.Kind == wire.EraseKey {
			return spans[len(has)] && key(name.Key)
		}
		return slices.Contains(spans, true)
	}
}

// wildcardIn returns the first label or key of an erase that looks like a pattern, or nothing.
func wildcardIn(op *wire.Op) string {
	parts := op.Namespace
	if id := parts.ConversationID(); id != nil { // in which the saver itself has memory.OwnerLabel for a part
		parts = memory.NewNamespace(id...)
	}
	if label := parts.Wildcard(); label != "" || !memory.HasWildcard(op.Key) {
		return label
	}
	return op.Key
}

// searchGiven is for a record that has an erase's name as it is given.
func (s prover) searchGiven(req *wire.Request, op *wire.Op) rowSearch {
	if op.Kind == wire.EraseKey {
		current, _ := s.names().Resolve(req.NameOf(op))
		return s.searchNamed(current)
	}
	return s.searchShown(op.Namespace, s.eraOf(req, op.Namespace))
}

func (s prover) eraOf(req *wire.Request, ns memory.Namespace) rekey.Era {
	owner, _ := s.names().ResolveOwner(req.Owner)
	return s.names().Meaning(owner, ns, req.Lease.Versions.App).Era
}
