package gateway

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// ownerLabel marks the owner's place in a template. Since it stays in that place in
// the stored namespace, the names of two templates never meet.
const ownerLabel = memory.OwnerLabel

// A Template is the first labels of some LangGraph namespaces, one of which is
// the owner, as in memories/{owner}. The label * fits any.
type Template struct {
	labels []string
	owner  int // its index
}

// UnmarshalText reads labels joined by slashes.
func (t *Template) UnmarshalText(text []byte) error {
	t.labels = strings.Split(string(text), "/")
	t.owner = slices.Index(t.labels, ownerLabel)
	for i, label := range t.labels {
		if t.owner < 0 || i != t.owner && (label == "" || strings.ContainsAny(label, "{}.")) {
			return fmt.Errorf("%q is not plain labels and one %s joined by slashes, such as memories/%[2]s", text, ownerLabel)
		}
	}
	return nil
}

func (t Template) String() string { return strings.Join(t.labels, "/") }

// meets reports whether some namespace fits the template and starts with the
// prefix, and whether all do that start with it.
func (t Template) meets(prefix []string, wildcards bool) (some, all bool) {
	all = len(prefix) >= len(t.labels)
	for i, label := range prefix[:min(len(prefix), len(t.labels))] {
		switch {
		case i == t.owner, label == t.labels[i], t.labels[i] == "*":
		case wildcards && label == "*":
			all = false
		default:
			return false, false
		}
	}
	return true, all
}

// A home is where a LangGraph namespace or prefix lies in the store.
type home struct {
	owner     string
	namespace []string
	at        int // the owner's label
}

func homeAt(labels []string, at int) home {
	h := home{labels[at], slices.Clone(labels), at}
	h.namespace[at] = ownerLabel
	return h
}

// outside turns a stored namespace of this home back into LangGraph's.
func (h home) outside(stored []string) []string {
	labels := slices.Clone(stored)
	if h.at < len(labels) {
		labels[h.at] = h.owner
	}
	return labels
}

// Templates are tried in order.
type Templates []Template

func (ts Templates) homeOf(namespace []string) (home, error) {
	for _, t := range ts {
		if _, fits := t.meets(namespace, false); fits {
			return homeAt(namespace, t.owner), nil
		}
	}
	return home{}, ts.misfit("namespace")
}

// homeOfPrefix refuses a prefix under which more than one owner may have items.
// To answer for just one of them would look like a whole answer.
func (ts Templates) homeOfPrefix(prefix []string, wildcards bool) (home, error) {
	at := -1
	for _, t := range ts {
		some, all := t.meets(prefix, wildcards)
		if !some {
			continue
		}
		if t.owner >= len(prefix) || wildcards && prefix[t.owner] == "*" || at >= 0 && at != t.owner {
			return home{}, memory.Errorf(memory.InvalidRequest,
				"the prefix does not name one owner, and a read cannot span owners; spell it out as far as the template %s", t)
		}
		if at = t.owner; all {
			break
		}
	}
	if at < 0 {
		return home{}, ts.misfit("prefix")
	}
	return homeAt(prefix, at), nil
}

func (ts Templates) misfit(what string) error {
	if len(ts) == 0 {
		return memory.Errorf(memory.InvalidRequest,
			"this gateway does not know which label of a namespace is its owner; start it with a template such as --langgraph-owner 'memories/{owner}'")
	}
	return memory.Errorf(memory.InvalidRequest, "the %s fits none of the templates %s, so it has no owner; change it, or add a --langgraph-owner", what, ts)
}
