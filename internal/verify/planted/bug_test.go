package main

import (
	"go/parser"
	"go/token"
	"testing"
)

// TestBugsFitTheCode fails as soon as a change leaves a bug with no place to go.
func TestBugsFitTheCode(t *testing.T) {
	for i := range bugs {
		b := &bugs[i]
		if first, _ := named(b.name); first != b {
			t.Errorf("two bugs are called %s", b.name)
		}
		files, err := b.mutate("../../..")
		if err != nil || len(files) == 0 {
			t.Errorf("%s cannot be planted: %v", b.name, err)
		}
		for path, text := range files {
			if _, err := parser.ParseFile(token.NewFileSet(), path, text, 0); err != nil {
				t.Errorf("%s: %v", b.name, err)
			}
		}
	}
}
