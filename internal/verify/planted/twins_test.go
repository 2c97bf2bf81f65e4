package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const program = `package main

import "fmt"

const limit = 1

type box[T any] struct{}

func (box[T]) unnamed(int, string) string { return "method" }

func zero[T any](_ int, rest ...int) (t T, n int) {
	defer func() { n *= 10 }()
	m, n := 2, len(rest)
	return t, m
}

func show(box box[int]) {
	_, n := zero[bool](1, 2, 3)
	fmt.Print(box.unnamed(limit, ""), " ", n, "\n")
}

func main() {
	show(box[int]{})
}
`

func TestACombinedBuildShowsOnlyTheChosenBug(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":                          "module example\n\ngo 1.26",
		"internal/verify/planted/main.go": program,
	} {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	cases := []struct{ name, old, new, prints string }{
		{"one", `"method"`, `"first"`, "first 20"},
		{"same-function", `"method"`, `"second"`, "second 20"},
		{"generic", `return t, m`, `return t, n + m + 1`, "method 50"},
		{"no-result", `" ", n`, `"-", n`, "method-20"},
		// These are left out, so choosing them changes nothing.
		{"constant", `limit = 1`, `limit = 2`, ""},
		{"signature", `(int, string) string`, `(any, string) string`, ""},
		{"broken-one", `"method"`, `undefined`, ""},
	}
	var planted []*bug
	for _, c := range cases {
		planted = append(planted, &bug{name: c.name, edits: []edit{{"verify/planted/main.go", c.old, c.new}}})
	}
	all, err := newCombined(t.Context(), root, t.TempDir(), "", planted)
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range cases {
		fits := c.prints != ""
		if all.serves(t.Context(), planted[i]) != fits {
			t.Errorf("%s: that it shares the build should be %v", c.name, fits)
		}
		if !fits {
			c.prints = "method 20"
		}
		out, err := output(t.Context(), root, "env", chosenBug+"="+c.name, all.simulator())
		if got := strings.TrimSpace(string(out)); err != nil || got != c.prints {
			t.Errorf("%s printed %q, not %q: %v", c.name, got, c.prints, err)
		}
	}
}
