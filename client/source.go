package client

import "github.com/lanternway/lethe/internal/base/memory"

// A Source names another record of the same owner.
type Source struct {
	Namespace []string
	Key       string
}

func packSources(sources []Source) (packed []memory.Source) {
	for _, s := range sources {
		packed = append(packed, memory.Source{Namespace: memory.NewNamespace(s.Namespace...), Key: s.Key})
	}
	return packed
}

func unpackSources(packed []memory.Source) (sources []Source) {
	for _, s := range packed {
		sources = append(sources, Source{s.Namespace.Labels(), s.Key})
	}
	return sources
}
