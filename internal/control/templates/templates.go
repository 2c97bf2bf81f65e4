// Package templates judges lists of LangGraph owner templates against those that a cluster knows.
//
// A list decides which label of a namespace is its owner, and so where an item is stored. Two lists
// that place one namespace differently each miss the other's items, and no read can tell.
package templates

import (
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The bounds. Sizes are of the JSON. They also bound the work of a comparison.
const (
	maxInList     = 32
	maxListBytes  = 4 << 10
	maxLists      = 256
	maxTotalBytes = 32 << 10
)

// A List is the templates of one store or gateway. The first that fits a namespace wins.
type List = []string

// Check refuses a list that is wrong whatever the cluster knows.
func Check(list List) *memory.Error {
	if len(list) == 0 || len(list) > maxInList || len(wire.JSON(list)) > maxListBytes {
		return memory.Errorf(memory.InvalidRequest,
			"give 1 to %d templates, of up to %d bytes together; {any} lets one template stand for many", maxInList, maxListBytes)
	}
	for _, text := range list {
		if len(parse(text).places) == 0 || slices.Contains(strings.Split(text, "/"), "") {
			return memory.Errorf(memory.InvalidRequest, "%.100q is no template; one is labels joined by slashes, such as memories/{owner}", text)
		}
	}
	return nil
}

// A Registry is the lists that a cluster knows, oldest first.
type Registry [][]string

// Has reports whether the list is registered, with its templates in this order.
func (r Registry) Has(list List) bool {
	return slices.ContainsFunc(r, func(known List) bool { return slices.Equal(known, list) })
}

// Without returns a copy that lacks the list.
func (r Registry) Without(list List) Registry {
	return slices.DeleteFunc(slices.Clone(r), func(known List) bool { return slices.Equal(known, list) })
}

// With returns a copy that has the list, or refuses one for which there is no room.
func (r Registry) With(list List) (Registry, *memory.Error) {
	if r.Has(list) {
		return r, nil
	}
	grown := append(slices.Clone(r), list)
	if len(grown) > maxLists || len(wire.JSON(grown)) > maxTotalBytes {
		return nil, memory.Errorf(memory.InvalidRequest, "the cluster has no room for more than %d lists of owner templates, or %d bytes of them; "+
			"drop unused ones with `lethe templates forget`, and write {any} for a label that differs between stores", maxLists, maxTotalBytes)
	}
	return grown, nil
}

// Rival returns a registered list that places some namespace otherwise, or nil.
// A list that is registered itself has none: the operator has allowed it, or the later one.
func (r Registry) Rival(list List) List {
	if r.Has(list) {
		return nil
	}
	own := parseAll(list)
	for _, known := range r {
		if disagree(own, parseAll(known)) {
			return known
		}
	}
	return nil
}

// Refusal names the cause and the ways out. The rival is nil for a caller that may not see it.
func Refusal(list, rival List) *memory.Error {
	others := "others that this cluster knows"
	if rival != nil {
		others = quoted(rival) + ", which this cluster knows,"
	}
	return memory.Errorf(memory.InvalidRequest, "the owner templates %s and %s place some namespace differently, so each would miss the other's items. "+
		"Go back to those, which `lethe templates list` shows. If their items are moved or gone, drop them with `lethe templates forget`. "+
		"If both are to be used, run `lethe templates allow %[1]s`", quoted(list), others)
}

// quoted writes a list as a shell's arguments.
func quoted(list List) string {
	words := make([]string, len(list))
	for i, text := range list {
		words[i] = "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	return strings.Join(words, " ")
}

// open stands for a label that a template leaves open. In a namespace, it is one that no template spells out.
const open = ""

type template struct {
	labels []string
	places []int // of the owner, or of its parts
}

var ownerPart = regexp.MustCompile(`^\{[\pL\pN_]+\}$`)

func parse(text string) template {
	t := template{labels: strings.Split(text, "/")}
	for i, label := range t.labels {
		switch {
		case label == "{any}", label == "*":
			t.labels[i] = open
		case ownerPart.MatchString(label):
			t.labels[i] = open
			t.places = append(t.places, i)
		}
	}
	return t
}

func parseAll(list List) []template {
	all := make([]template, len(list))
	for i, text := range list {
		all[i] = parse(text)
	}
	return all
}

func (t template) fits(namespace []string) bool {
	if len(namespace) < len(t.labels) {
		return false
	}
	for i, label := range t.labels {
		if label != open && label != namespace[i] {
			return false
		}
	}
	return true
}

// disagree reports whether both lists place some namespace, and differently.
//
// It is enough to try the plainest namespace of each pair of templates. An earlier
// template that takes that one away from the pair takes all that fit both.
func disagree(ours, theirs []template) bool {
	for i, a := range ours {
		for j, b := range theirs {
			if slices.Equal(a.places, b.places) {
				continue
			}
			namespace := plainest(a, b)
			fits := func(t template) bool { return t.fits(namespace) }
			if fits(b) && slices.IndexFunc(ours, fits) == i && slices.IndexFunc(theirs, fits) == j {
				return true
			}
		}
	}
	return false
}

// plainest returns the shortest namespace that fits both, if any does, with no label spelled out that need not be.
func plainest(a, b template) []string {
	namespace := make([]string, max(len(a.labels), len(b.labels)))
	copy(namespace, b.labels)
	for i, label := range a.labels {
		if label != open {
			namespace[i] = label
		}
	}
	return namespace
}
