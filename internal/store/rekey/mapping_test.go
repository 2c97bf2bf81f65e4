package rekey_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// name reads "owner label/label key". A namespace of "-" is the root.
func name(text string) memory.Name {
	parts := strings.Split(text, " ")
	return memory.Name{Owner: parts[0], Namespace: namespace(parts[1]), Key: parts[2]}
}

func namespace(text string) memory.Namespace {
	if text == "-" {
		return memory.Namespace{}
	}
	return memory.NewNamespace(strings.Split(text, "/")...)
}

// migration reads "from -> to", each written like a name. A part of "_" is left out.
func migration(text string) wire.Migration {
	pattern := func(text string) (p wire.Pattern) {
		parts := strings.Split(text, " ")
		if parts[0] != "_" {
			p.Owner = &parts[0]
		}
		if parts[1] != "_" {
			p.Namespace = new(namespace(parts[1]).Labels())
		}
		if parts[2] != "_" {
			p.Key = &parts[2]
		}
		return p
	}
	from, to, _ := strings.Cut(text, " -> ")
	return wire.Migration{From: pattern(from), To: pattern(to)}
}

func compile(t testing.TB, text string, fields map[string]string) *rekey.Mapping {
	t.Helper()
	m := migration(text)
	m.Fields = fields
	mapping, err := rekey.Compile(m)
	if err != nil {
		t.Fatal(err)
	}
	return mapping
}

const notesToEpisodic = "_ notes {id} -> _ episodic/v2 note:{id}"

func TestTwin(t *testing.T) {
	for _, c := range []struct {
		migration, name string
		side            rekey.Side
		twin            string
	}{
		{notesToEpisodic, "ann notes 7", rekey.Old, "ann episodic/v2 note:7"},
		{notesToEpisodic, "ann notes/work/x 7", rekey.Old, "ann episodic/v2/work/x note:7"},
		{notesToEpisodic, "ann episodic/v2 note:note:7", rekey.New, "ann notes note:7"},
		{notesToEpisodic, "ann episodic/v2 7", rekey.Neither, ""},
		{notesToEpisodic, "ann episodic note:7", rekey.Neither, ""},
		{notesToEpisodic, "ann notes2 7", rekey.Neither, ""},
		{notesToEpisodic, "ann episodic/v2 note:", rekey.New, ""},
		{notesToEpisodic, "ann notes " + strings.Repeat("k", memory.MaxNameBytes), rekey.Old, ""},
		{notesToEpisodic, "ann notes" + strings.Repeat("/x", memory.MaxLabels-1) + " 7", rekey.Old, ""},
		{"{id} _ _ -> acme:{id} _ _", "ann a/b 7", rekey.Old, "acme:ann a/b 7"},
		{"{id} _ _ -> acme:{id} _ _", "acme:acme:ann - 7", rekey.New, ""},
		{"_ notes _ -> _ notes/v2 _", "ann notes/v1 7", rekey.Old, "ann notes/v2/v1 7"},
		{"_ notes _ -> _ notes/v2 _", "ann notes/v2/v2 7", rekey.New, ""},
		{"eu:{u} notes _ -> _ memos _", "eu:ann notes 7", rekey.Old, "eu:ann memos 7"},
		{"eu:{u} notes _ -> _ memos _", "us:ann notes 7", rekey.Neither, ""},
		{"_ notes {id} -> _ _ n{id}", "ann notes/a 7", rekey.Old, "ann notes/a n7"},
		{"_ _ x:{id} -> _ xs {id}", "ann a x:7", rekey.Old, "ann xs/a 7"},
		{"_ chat/{c} {id} -> _ turns {c}#{id}", "ann chat/c1 7#8", rekey.Old, "ann turns c1#7#8"},
		{"_ chat/{c} {id} -> _ turns {c}#{id}", "ann chat/c#1 7", rekey.Old, ""},
		{"{u} a {u}.{id} -> _ b {id}", "ann a ann.7", rekey.Old, "ann b 7"},
		{"{u} a {u}.{id} -> _ b {id}", "ann a bob.7", rekey.Neither, ""},
		{"_ a {id} -> _ b {{{id}}}", "ann a é", rekey.Old, "ann b {é}"},
		{"_ a ab{id}ba -> _ b {id}", "ann a aba", rekey.Neither, ""},
	} {
		m, n := compile(t, c.migration, nil), name(c.name)
		twin, ok := m.Twin(n)
		if m.Side(n) != c.side || ok != (c.twin != "") || ok && twin != name(c.twin) {
			t.Errorf("%s: %.40s is on side %d with twin %v (%t), want %d and %q", c.migration, c.name, m.Side(n), twin, ok, c.side, c.twin)
		}
		if m.RenamesOwners() && m.OwnerSide(n.Owner) != c.side || !m.RenamesOwners() && m.OwnerSide(n.Owner) != rekey.Neither {
			t.Errorf("%s: owner %q is on side %d", c.migration, n.Owner, m.OwnerSide(n.Owner))
		}
	}
}

func TestCompileNamesTheCause(t *testing.T) {
	refuses := func(m wire.Migration, cause string) {
		t.Helper()
		if _, err := rekey.Compile(m); err == nil || err.Code != memory.InvalidRequest || !strings.Contains(err.Message, cause) {
			t.Errorf("got %v, want invalid_request with %q", err, cause)
		}
	}
	for text, cause := range map[string]string{
		"_ _ _ -> _ _ _":                "the same",
		"_ a {id} -> _ a {id}":          "the same",
		"_ a {id -> _ b {id}":           "from.key: a brace",
		"_ a _ -> _ b/c} _":             "to.namespace[1]: a brace",
		"_ a {} -> _ b {}":              "not a variable",
		"_ a {x}:{y} -> _ b {x}{y}":     "put text between",
		"_ a/{x} {y} -> _ b {y}":        "{x} is in from but not in to",
		"_ a {x} -> _ b/{y} {x}":        "{y} is in to but not in from",
		"_ a _ -> _ b k":                "needs a from.key",
		"_ _ _ -> acme _ _":             "needs a from.owner",
		"{u} a _ -> x{u} b _":           "either whole owners or rows",
		"{u} _ {k} -> x{u} _ _":         "either whole owners or rows",
		"acme:{u} _ _ -> {u} _ _":       "also fits to",
		"_ a/b _ -> _ a _":              "also fits to",
		"_ _ {x}:{y} -> _ _ {y}:{x}":    "also fits to",
		"_ a k -> _ b ":                 "no name fits to",
		"_ a \xff -> _ b k":             "UTF-8",
		"_ a _ -> _ " + many(33) + " _": "the limit is 32",
		"_ " + many(17) + " _ -> _ a _": "at most 16 variables",
	} {
		refuses(migration(text), cause)
	}
	m := migration(notesToEpisodic)
	m.Fields = map[string]string{"a": "c", "b": "c"}
	refuses(m, `both "a" and "b"`)
	m.Fields = map[string]string{"a": ""}
	refuses(m, "each name in fields")
}

// many returns a namespace of distinct variables.
func many(labels int) string {
	text := "{v}"
	for i := 1; i < labels; i++ {
		text += "/{" + strings.Repeat("w", i) + "}"
	}
	return text
}

var testFields = map[string]string{"text": "content", "a": "b", "b": "a", "é<": `q"`}

func TestValue(t *testing.T) {
	m := compile(t, notesToEpisodic, testFields)
	for old, want := range map[string]string{
		`{ "n" : 1.0 , "text" :"text", "x": {"text": 1} }`: `{ "n" : 1.0 , "content" :"text", "x": {"text": 1} }`,
		`{"a":1,"b":2,"é<":3}`:                             `{"b":1,"a":2,"q\"":3}`,
		`["text",{"text":1}]`:                              `["text",{"text":1}]`,
		`"text"`:                                           `"text"`,
		`{"content":1}`:                                    "",
		`{"text":1,"c\u006fntent":2}`:                      "",
		`{"t\u0065xt":1}`:                                  "",
		`{"text":"` + strings.Repeat("x", memory.MaxValueBytes-12) + `"}`: "",
	} {
		got, ok := m.Value([]byte(old), rekey.New)
		if string(got) != want || ok != (want != "") {
			t.Errorf("%.60s became %.60s (%t), want %s", old, got, ok, want)
		}
		if back, _ := m.Value(got, rekey.Old); ok && string(back) != old {
			t.Errorf("%s came back as %s", old, back)
		}
	}
	untouched := []byte(`{"other":1}`)
	if got, _ := m.Value(untouched, rekey.New); &got[0] != &untouched[0] {
		t.Error("a value with nothing to rename was copied")
	}
}

func FuzzValue(f *testing.F) {
	for _, seed := range []string{`{"text":1}`, "\n{\"a\" :[{\"b\":\"}\\\"\"}],\t\"b\":-1e3,\"text\":null}", `{"content":1}`, `{"\ud800\u0061":true,"a":{}}`, `7`} {
		f.Add([]byte(seed))
	}
	m := compile(f, notesToEpisodic, testFields)
	f.Fuzz(func(t *testing.T, old []byte) {
		mapped, ok := m.Value(old, rekey.New)
		var before, after map[string]json.RawMessage
		if memory.CheckJSON("value", old) != nil || json.Unmarshal(old, &before) != nil || before == nil {
			return
		}
		if !ok {
			if before["content"] == nil && !bytes.Contains(old, []byte(`\`)) {
				t.Fatal("refused for no reason")
			}
			return
		}
		want := map[string]json.RawMessage{}
		for field, value := range before {
			if renamed, ok := testFields[field]; ok {
				field = renamed
			}
			want[field] = value
		}
		if err := json.Unmarshal(mapped, &after); err != nil || !reflect.DeepEqual(after, want) {
			t.Fatalf("became %s", mapped)
		}
		if back, ok := m.Value(mapped, rekey.Old); !ok || !bytes.Equal(back, old) {
			t.Fatalf("became %s and came back as %s", mapped, back)
		}
	})
}

func FuzzPattern(f *testing.F) {
	f.Add("notes", "{id}", "episodic/v2", "note:{id}", "notes/x", "7")
	f.Add("{c}/x", "{a}--{b}}}", "t/{b}.{c}", "{{{a}", "c/x", "1---2}")
	f.Add("-", "{a}:{a}", "n", "{a}", "n/", ":")
	f.Fuzz(func(t *testing.T, fromLabels, fromKey, toLabels, toKey, labels, key string) {
		spec := wire.Migration{
			From: wire.Pattern{Namespace: new(namespace(fromLabels).Labels()), Key: &fromKey},
			To:   wire.Pattern{Namespace: new(namespace(toLabels).Labels()), Key: &toKey},
		}
		m, err := rekey.Compile(spec)
		n := memory.Name{Owner: "ann", Namespace: namespace(labels), Key: key}
		if err != nil || n.Check() != nil {
			return
		}
		twin, ok := m.Twin(n)
		wantSide, wantTwin, wantOK := naiveMapping{spec}.pair(n)
		if m.Side(n) != wantSide || twin != wantTwin || ok != wantOK {
			t.Fatalf("side %d and twin %v (%t), want %d and %v (%t)", m.Side(n), twin, ok, wantSide, wantTwin, wantOK)
		}
	})
}

func TestTwinsAgreeWithTwin(t *testing.T) {
	for _, spec := range []wire.Migration{
		{From: wire.Pattern{Namespace: &[]string{"notes", "{x}"}}, To: wire.Pattern{Namespace: &[]string{"{x}", "old"}}},
		{From: wire.Pattern{Owner: new("u{id}")}, To: wire.Pattern{Owner: new("user:{id}")}},
		{From: wire.Pattern{Key: new("a{id}")}, To: wire.Pattern{Key: new("b{id}")}},
	} {
		m, err := rekey.Compile(spec)
		if err != nil {
			t.Fatal(err)
		}
		var twins rekey.Twins
		for _, owner := range []string{"u1", "user:1", "other"} {
			for _, ns := range [][]string{nil, {"notes", "a"}, {"notes", "old"}, {"a", "old", "deep"}, {"notes", "notes"}, nil} {
				for _, key := range []string{"a1", "b2", "c"} {
					n := memory.Name{Owner: owner, Namespace: memory.NewNamespace(ns...), Key: key}
					want, paired := m.Twin(n)
					if got, ok := twins.Of(m, n); got != want || ok != paired {
						t.Errorf("the twin of %s is %s (%t), want %s (%t)", n, got, ok, want, paired)
					}
				}
			}
		}
	}
}
