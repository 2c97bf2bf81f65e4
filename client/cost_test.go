package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestEachMemoryOfAPageHasItsOwnLabels(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{Nodes: 1}), client.Options{})
	names := []string{"k", "a/k", "a/l", "a/b/c/k", "a/b/c/l", "l", "m", "b/k", "a/m"}
	for _, name := range names {
		u.put(name, "1")
	}
	page := must(u.List(u.ctx, client.ListRequest{Owner: u.owner}))(t).Memories
	same(t, len(page), len(names))
	slices.Reverse(names)
	for i, m := range page {
		same(t, m.Namespace != nil, true)
		same(t, strings.Join(append(m.Namespace, m.Key), "/"), names[i])
		clear(m.Namespace)
	}
}

// BenchmarkCalls is for the allocations, and for profiles of the client alone.
func BenchmarkCalls(b *testing.B) {
	u := newUser(b, devtest.Start(b, dev.Config{Nodes: 1}), client.Options{})
	for i := range 30 {
		u.put(fmt.Sprint("notes/", i), `"`+strings.Repeat("x", 400)+`"`)
	}
	get, list := u.getRequest("notes/1"), client.ListRequest{Owner: u.owner, Namespace: []string{"notes"}}
	turn := []client.Operation{list, list, list, list, list, list, get, get, get}
	for name, call := range map[string]func() error{
		"get":   func() error { return errOf(u.Get(u.ctx, get)) },
		"list":  func() error { return errOf(u.List(u.ctx, list)) },
		"batch": func() error { return errOf(u.Batch(u.ctx, u.owner, turn)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := call(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
