package gateway

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// ownerLabel marks the owner's place in a template. Since it stays in that place in
// the stored namespace, the names of two templates never meet.
const ownerLabel = memory.OwnerLabel

const (
	anyLabel = "{any}"
	joint    = ":" // between the parts of an owner
)

// A Template is the first labels of some LangGraph namespaces. One is the owner, as in
// memories/{owner}, or several are its parts, as in memories/{tenant}/{user}.
type Template struct {
	labels []string
	owner  []int // the indexes of those
}

var partLabel = regexp.MustCompile(`^\{\w+\}$`)

// UnmarshalText reads labels joined by slashes.
func (t *Template) UnmarshalText(text []byte) error {
	t.labels, t.owner = strings.Split(string(text), "/"), nil
	plain := true
	for i, label := range t.labels {
		switch {
		case label == anyLabel:
		case partLabel.MatchString(label):
			t.owner = append(t.owner, i)
		case label == "" || strings.ContainsAny(label, "{}."):
			plain = false
		}
	}
	if whole := slices.Contains(t.labels, ownerLabel); !plain || len(t.owner) == 0 || whole != (len(t.owner) == 1) {
		return fmt.Errorf("%q is not labels joined by slashes that have %s once, as in memories/%[2]s, or else its parts, as in memories/{tenant}/{user}", text, ownerLabel)
	}
	if slices.Contains(t.labels[:t.last()], "*") {
		return fmt.Errorf("%q gives one owner to namespaces that differ at the *, so an erase takes them all. Write %s for the * if that is meant, "+
			"which also finds what is stored. To keep them apart, name the owner's parts, as in memories/{tenant}/{user}", text, anyLabel)
	}
	return nil
}

func (t Template) last() int { return t.owner[len(t.owner)-1] }

func (t Template) String() string { return strings.Join(t.labels, "/") }

// meets reports whether some namespace fits the template and starts with the
// prefix, and whether all do that start with it.
func (t Template) meets(prefix []string, wildcards bool) (some, all bool) {
	all = len(prefix) >= len(t.labels)
	for i, label := range prefix[:min(len(prefix), len(t.labels))] {
		switch {
		case slices.Contains(t.owner, i), label == t.labels[i], t.labels[i] == anyLabel, t.labels[i] == "*":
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
	at        int // the owner's label; past the end of any namespace if the owner has parts
}

// homeAt stores the parts of an owner as they are. A shard knows only a whole owner's label,
// so an erase or a policy that spelled them out would miss any placeholders.
func homeAt(labels []string, at []int) (home, error) {
	if len(at) == 1 {
		h := home{labels[at[0]], slices.Clone(labels), at[0]}
		h.namespace[h.at] = ownerLabel
		return h, nil
	}
	parts := make([]string, len(at))
	for i := range at {
		if parts[i] = labels[at[i]]; i < len(at)-1 && strings.Contains(parts[i], joint) {
			return home{}, memory.Errorf(memory.InvalidRequest, "label %d has a %q, which joins an owner's parts; only the last part may have one", at[i]+1, joint)
		}
	}
	return home{strings.Join(parts, joint), labels, math.MaxInt}, nil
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
			return homeAt(namespace, t.owner)
		}
	}
	return home{}, ts.misfit("namespace")
}

// homeOfPrefix refuses a prefix under which more than one owner may have items.
// To answer for just one of them would look like a whole answer.
func (ts Templates) homeOfPrefix(prefix []string, wildcards bool) (home, error) {
	var at []int
	for _, t := range ts {
		some, all := t.meets(prefix, wildcards)
		if !some {
			continue
		}
		open := func(i int) bool { return i >= len(prefix) || wildcards && prefix[i] == "*" }
		if slices.ContainsFunc(t.owner, open) || at != nil && !slices.Equal(at, t.owner) {
			return home{}, memory.Errorf(memory.InvalidRequest,
				"the prefix does not name one owner, and a read cannot span owners; spell it out as far as the template %s", t)
		}
		if at = t.owner; all {
			break
		}
	}
	if at == nil {
		return home{}, ts.misfit("prefix")
	}
	return homeAt(prefix, at)
}

func (ts Templates) misfit(what string) error {
	if len(ts) == 0 {
		return memory.Errorf(memory.InvalidRequest,
			"this gateway does not know which label of a namespace is its owner; start it with a template such as --langgraph-owner 'memories/{owner}'")
	}
	return memory.Errorf(memory.InvalidRequest, "the %s fits none of the templates %s, so it has no owner; change it, or add a --langgraph-owner", what, ts)
}
