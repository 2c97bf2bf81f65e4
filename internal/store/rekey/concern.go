package rekey

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Most migrations move a small part of the rows. The labels and owners that their patterns spell out tell where those lie.

// SelectsOwners reports whether the migration may leave some owners alone.
func (m *Mapping) SelectsOwners() bool { return m.from.owner != nil }

// Concerns reports whether a record of the owner may be in either layout.
func (m *Mapping) Concerns(owner string) bool {
	return !m.SelectsOwners() || m.from.owner.match(owner, new(bindings)) || m.to.owner.match(owner, new(bindings))
}

// Namespaces returns the prefixes of all names in the old layout and in the new. The root stands for anywhere.
func (m *Mapping) Namespaces() (from, to memory.Namespace) { return m.from.prefix(), m.to.prefix() }

// prefix returns the labels before the first that has a variable.
func (p *pattern) prefix() memory.Namespace {
	var labels []string
	for _, label := range p.labels {
		if len(label.holes) > 0 {
			break
		}
		labels = append(labels, label.prefix)
	}
	return memory.NewNamespace(labels...)
}

// Outermost returns the namespaces that no other of them covers.
func Outermost(namespaces ...memory.Namespace) (outer []memory.Namespace) {
	for _, ns := range namespaces {
		covered := slices.ContainsFunc(outer, func(other memory.Namespace) bool { return other.Covers(ns) })
		if !covered {
			outer = append(slices.DeleteFunc(outer, ns.Covers), ns)
		}
	}
	return outer
}
