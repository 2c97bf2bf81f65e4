package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAMutantsBuildStaysOutOfTheSharedCache(t *testing.T) {
	module, shared := t.TempDir(), cache(t.TempDir())
	build := func(c cache, source string) []string {
		t.Helper()
		for name, text := range map[string]string{"go.mod": "module example", "a.go": source} {
			if err := os.WriteFile(filepath.Join(module, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := c.output(t.Context(), module, "go", "build"); err != nil {
			t.Fatal(err)
		}
		return entries(c)
	}
	clean := build(shared, "package a; var A = 1")
	fork, err := shared.fork(filepath.Join(t.TempDir(), "fork"))
	if err != nil {
		t.Fatal(err)
	}
	if forked := entries(fork); len(clean) == 0 || !slices.Equal(forked, clean) {
		t.Fatalf("the fork has %d of the %d clean entries", len(forked), len(clean))
	}
	if mutated := build(fork, "package a; var A = 2"); len(mutated) <= len(clean) {
		t.Error("the mutant was not built in the fork")
	}
	if after := entries(shared); !slices.Equal(after, clean) {
		t.Errorf("the shared cache grew from %d entries to %d", len(clean), len(after))
	}
}

func entries(c cache) []string {
	paths, _ := filepath.Glob(filepath.Join(string(c), "*", "*"))
	for i, path := range paths {
		paths[i] = filepath.Base(path)
	}
	return paths
}
