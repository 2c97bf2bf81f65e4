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

// The bounds of a list. The size is of the JSON. They also bound the work of a comparison.
const (
	maxInList    = 32
	maxListBytes = 4 << 10
)

// A List is the templates of one store, gateway or saver, and the owners that it is known for.
type List = wire.TemplateList

// ByFunction is the one "template" of a saver whose owners come from a function of the program's.
// Such a saver stores an id as it is, so it misses what a template has placed.
const ByFunction = "function"

func isByFunction(list List) bool {
	return list.Saver && slices.Equal(list.Templates, []string{ByFunction})
}

// Check refuses a list that is wrong whatever the cluster knows.
func Check(list List) *memory.Error {
	texts := list.Templates
	switch {
	case len(texts) == 0 || len(texts) > maxInList || len(wire.JSON(texts)) > maxListBytes:
		return memory.Errorf(memory.InvalidRequest,
			"give 1 to %d templates, of up to %d bytes together; {any} lets one template stand for many", maxInList, maxListBytes)
	case list.Owner != "" && list.OwnerPrefix != "":
		return memory.Errorf(memory.InvalidRequest, "give an owner or a prefix of owners, but not both")
	case isByFunction(list):
		return nil
	}
	for _, text := range texts {
		if len(parse(text).places) == 0 || slices.Contains(strings.Split(text, "/"), "") {
			return memory.Errorf(memory.InvalidRequest, "%.100q is no template; one is labels joined by slashes, such as memories/{owner}", text)
		}
	}
	return nil
}

// areRivals reports whether the lists share an owner, and one would miss what the other has placed.
func areRivals(a, b List) bool {
	shareOwners := a.Covers(b.Confinement) || b.Covers(a.Confinement)
	switch {
	case a.Saver != b.Saver || !shareOwners:
		return false
	case isByFunction(a) || isByFunction(b):
		return isByFunction(a) != isByFunction(b)
	}
	return disagree(parseAll(a.Templates), parseAll(b.Templates))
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

func parseAll(list []string) []template {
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
