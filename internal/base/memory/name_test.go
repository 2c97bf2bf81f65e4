package memory_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Labels that look like each other's prefixes, separators and length bytes.
var labelLists = rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "ab", "a/b", "\x00", "\x01a", "é", strings.Repeat("a", 200)}), 0, 4)

func TestNamespaceIsItsLabels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := labelLists.Draw(t, "a"), labelLists.Draw(t, "b")
		ns, other := memory.NewNamespace(a...), memory.NewNamespace(b...)
		if got := ns.Labels(); !slices.Equal(got, a) || got == nil || ns.IsRoot() != (len(a) == 0) || ns.Check() != nil {
			t.Fatalf("got %q", got)
		}
		if (ns == other) != slices.Equal(a, b) || ns.Covers(other) != slices.Equal(a, b[:min(len(a), len(b))]) {
			t.Fatal("they do not compare as their labels do")
		}
		var prefixes []memory.Namespace
		for i := range a {
			prefixes = append(prefixes, memory.NewNamespace(a[:i+1]...))
		}
		if got := slices.Collect(ns.Prefixes()); !slices.Equal(got, prefixes) {
			t.Fatalf("prefixes %v", got)
		}
		text, _ := json.Marshal(ns)
		if err := json.Unmarshal(text, &other); err != nil || other != ns || text[0] != '[' {
			t.Fatalf("%s came back as %v (%v)", text, other, err)
		}
	})
}

// A namespace with two encodings would escape an erase of the other.
func FuzzNamespaceHasOneEncoding(f *testing.F) {
	for _, seed := range []string{"", "\x01a\x00", "\x81\x00a", "\x02a", "\x01\xff", "\xff\xff\xff\xff\xff\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, packed string) {
		var ns memory.Namespace
		if err := codec.Decode(codec.Append(nil, codec.Func(func(c *codec.Coder) { codec.String(c, &packed) })), &ns); err != nil {
			t.Fatal(err)
		}
		if rebuilt := memory.NewNamespace(ns.Labels()...); ns.Check() == nil && rebuilt != ns {
			t.Fatalf("accepted a second form of %v", rebuilt)
		}
	})
}

func TestCloneOutlivesTheDecodersInput(t *testing.T) {
	want := memory.Name{Owner: "ann", Namespace: memory.NewNamespace("notes"), Key: "k"}
	var decoded memory.Name
	input := codec.Append(nil, &want)
	err := codec.Decode(input, &decoded)
	got := decoded.Clone()
	if clear(input); err != nil || got != want {
		t.Errorf("got %v (%v)", got, err)
	}
}

func TestHashesTellNamesApart(t *testing.T) {
	h, root, a := memory.Hasher{Key: memory.Hash{1}}, memory.Namespace{}, memory.NewNamespace("a")
	hashes := []memory.Hash{
		h.Owner("a"), h.Text("a"), memory.Hasher{Key: memory.Hash{2}}.Owner("a"),
		h.Name(memory.Name{"ab", root, "c"}), h.Name(memory.Name{"a", root, "bc"}),
		h.Name(memory.Name{"a", a, "c"}), h.Name(memory.Name{"a", root, "\x01ac"}),
		h.Namespace(memory.Hash{1}, a), h.Namespace(memory.Hash{2}, a), h.Namespace(memory.Hash{1}, root),
	}
	for i, hash := range hashes {
		if first := slices.Index(hashes, hash); first != i {
			t.Errorf("hashes %d and %d are equal", first, i)
		}
	}
	// Places are on disk, so the function cannot change.
	if got, want := h.Owner("ann").String(), "44a145855dc02142a412951b98905e0b"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestHashText(t *testing.T) {
	want := memory.Hash{0xab, 0, 0, 1, 15: 7}
	var got memory.Hash
	text, _ := want.MarshalText()
	if err := got.UnmarshalText(text); err != nil || got != want || got.Point() != 0xab000001 {
		t.Errorf("%s came back as %v (%v)", text, got, err)
	}
	for _, bad := range []string{"", "ab", string(text) + "00", strings.Repeat("x", 32)} {
		if got.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}
