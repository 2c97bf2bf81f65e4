package check_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

func path(text string) memory.Namespace { return memory.NewNamespace(strings.Split(text, "/")...) }

// sketch reads "owner@a/b", of which either part may be missing.
func sketch(text string) (p wire.Pattern) {
	if owner, rest, ok := strings.Cut(text, "@"); ok {
		p.Owner, text = &owner, rest
	}
	if rest, key, ok := strings.Cut(text, "#"); ok {
		p.Key, text = &key, rest
	}
	if text != "" {
		p.Namespace = new(path(text).Labels())
	}
	return p
}

// told returns the steps of migrations such as "a>b", which is committed, and "a<b", which is rolled back.
func told(story string) (steps []check.Step) {
	for text := range strings.FieldsSeq(story) {
		at := strings.IndexAny(text, "<>")
		end := map[byte]wire.MigrationState{'>': wire.Committed, '<': wire.RolledBack}[text[at]]
		steps = append(steps, release(text, sketch(text[:at]), sketch(text[at+1:]), end)...)
	}
	return steps
}

func TestAnEraseIsExcusedItsConflictOnlyIfItsNameIsInDoubt(t *testing.T) {
	const renamed = "{id}@>new:{id}@ "
	for _, c := range []struct {
		story, saved string // the namespace of a record, from before the story
		kind         wire.OpKind
		owner, ns    string
		excused      int
	}{
		{renamed + "a/b>c", "a/b", wire.EraseNamespace, "o", "a", 1},
		{renamed + "a/b>c", "a", wire.EraseNamespace, "o", "a", 1},
		{renamed + "a/b>a/c", "a", wire.EraseNamespace, "o", "a", 0},
		{renamed + "a/b>c", "a/b", wire.EraseNamespace, "new:o", "a", 0},
		{"a/b>c " + renamed, "a/b", wire.EraseNamespace, "o", "a", 0},
		{renamed + "c>a/b", "a", wire.EraseNamespace, "o", "a", 1},
		{renamed + "a>c", "a", wire.EraseNamespace, "o", "a", 0},
		{renamed + "a>c c>a", "a", wire.EraseNamespace, "o", "a", 1},
		{renamed + "a>c c>a", "a", wire.EraseNamespace, "new:o", "a", 0},
		{renamed + "a>c c<a", "a", wire.EraseNamespace, "o", "a", 1},
		{renamed + "a>c c<a", "a", wire.EraseNamespace, "new:o", "a", 0},
		{"a>c " + renamed + "c>a", "a", wire.EraseNamespace, "o", "a", 1},
		{"a>c " + renamed + "c>a", "a", wire.EraseNamespace, "new:o", "a", 0},
		{renamed + "a>c d>c/d c>a", "a", wire.EraseNamespace, "o", "a", 1},
		{"a<c " + renamed + "a>c c>c/d", "a", wire.EraseKey, "o", "c/d", 1},
		{"a<c " + renamed + "a>c c>c/d", "a", wire.EraseKey, "new:o", "c/d", 0},
		{"a<c " + renamed + "a>c c>c/d", "a", wire.EraseKey, "o", "c", 0},
		{"a<c a>c c>c/d " + renamed, "a", wire.EraseKey, "o", "c/d", 0},
		{renamed + "a>a/b a/b>a/c", "a", wire.EraseKey, "o", "a/c", 1},
		{renamed + "a>c", "a", wire.EraseKey, "o", "c", 0},
		{renamed + "a>c", "a", wire.EraseKey, "o", "a", 0},
		{renamed + "a>c c>a", "a", wire.EraseKey, "o", "a", 0},
		{"a/b>c a>d d>a", "a/b", wire.EraseNamespace, "o", "a/b", 1},
		{"a/b>c a>d", "a/b", wire.EraseNamespace, "o", "a/b", 0},
		{"a<a/b", "a", wire.EraseNamespace, "o", "a/b", 0},
		{"a<b a>b", "a", wire.EraseKey, "o", "b", 0},
		{"a#{id}>b#x:{id} b#x:{id}>a#{id}", "a", wire.EraseNamespace, "o", "b", 1},
		{"a#{id}>b#x:{id} b#x:{id}>a#{id}", "a/below", wire.EraseNamespace, "o", "b", 1},
		{"a#{id}>b#x:{id} b#x:{id}>a#{id}", "c", wire.EraseNamespace, "o", "b", 0},
		{"a#{id}>b#x:{id} b#x:{id}>a#{id}", "a", wire.EraseNamespace, "o", "a", 0},
		{"a#{id}>b#x:{id} b#x:{id}<a#{id}", "a", wire.EraseNamespace, "o", "b", 0},
		{"a#{id}>b#x:{id}", "a", wire.EraseNamespace, "o", "a", 0},
	} {
		put := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: check.Never}, path(c.saved).Labels()...)
		erase := callOn(c.kind, 20_000*ms, 20_001*ms, check.Result{}, path(c.ns).Labels()...)
		if erase.Owner, erase.Results, erase.Err = c.owner, nil, memory.Conflict; c.kind == wire.EraseNamespace {
			erase.Ops[0].Key = ""
		}
		history := check.History{Steps: script(told(c.story)...), Calls: []check.Call{put, erase}}
		report := check.Judge(&history, check.Options{MinServed: 1})
		if report.Hard[check.EraseRefused] != c.excused || report.Broken[check.Available] != 1-c.excused {
			t.Errorf("%+v: %d refusals are excused, and %v is broken", c, report.Hard[check.EraseRefused], report.Broken)
		}
	}
}

func TestKeysThatHaveLeftExcuseNoEraseWhichWouldTakeOthers(t *testing.T) {
	row := check.Result{Revision: 1, ExpiresAt: check.Never}
	moved, stays := callOn(wire.Put, 0, ms, row, "b"), callOn(wire.Put, 2*ms, 3*ms, check.Result{Revision: 2, ExpiresAt: check.Never}, "b")
	moved.Ops[0].Key = "x:k"
	erase := callOn(wire.EraseNamespace, 20_000*ms, 20_001*ms, check.Result{}, "b")
	erase.Ops[0].Key, erase.Results, erase.Err = "", nil, memory.Conflict
	seen := callOn(wire.Get, 20_002*ms, 20_003*ms, check.Result{Rows: []check.Row{{Revision: 2, ExpiresAt: check.Never}}}, "b")
	for excused, calls := range [][]check.Call{{moved, stays, erase, seen}, {moved, erase}} {
		history := check.History{Steps: script(told("b#x:{id}>a#{id}")...), Calls: calls}
		if report := check.Judge(&history, check.Options{}); report.Hard[check.EraseRefused] != excused {
			t.Errorf("%d refusals are excused, want %d: %v", report.Hard[check.EraseRefused], excused, report.Violations)
		}
	}
}

func TestARetiredOwnersNameAloneExcusesNoBatchThatErasesAndRevises(t *testing.T) {
	for ns, inDoubt := range map[string]bool{"c/d": true, "c": false, "other": false} {
		ops := []check.Op{{Kind: wire.Put, Key: "k", IfSourcesEpoch: new(uint64)}, {Kind: wire.EraseKey, Namespace: path(ns), Key: "k"}}
		batch := check.Call{Version: 1, Owner: "o", Start: 20_000 * ms, End: 20_001 * ms, Ops: ops, Err: memory.Conflict}
		history := check.History{Steps: script(told("a<c {id}@>new:{id}@ a>c c>c/d")...), Calls: []check.Call{batch}}
		if report := check.Judge(&history, check.Options{}); (report.Broken[check.Linearizable] == 0) != inDoubt {
			t.Errorf("with an erase in %s, the violations are %v", ns, report.Violations)
		}
	}
}

func setting(ns string, version memory.Version, state wire.PolicyState) check.Step {
	return check.Step{
		Call:  wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: path(ns), MaxTTLSeconds: 1, Version: version}},
		Reply: wire.Reply{Policy: &wire.PolicyStatus{State: state}},
	}
}

func TestAPolicyOrARekeyIsRefusedOnlyForACause(t *testing.T) {
	refused := func(code memory.Code, call wire.Call) check.Step {
		return check.Step{Call: call, Reply: wire.Reply{Err: &memory.Error{Code: code}}}
	}
	policy := func(code memory.Code, ns string, version memory.Version) []check.Step {
		return []check.Step{refused(code, setting(ns, version, "").Call)}
	}
	rekey := func(from, to string, before ...check.Step) []check.Step {
		return append(before, refused(memory.Conflict, wire.Call{Verb: wire.StartMigration, Migration: &wire.Migration{Name: "next", From: sketch(from), To: sketch(to)}}))
	}
	early := func(steps []check.Step) []check.Step {
		steps[len(steps)-1].Reply.Err.Code = memory.NeedsFloor
		return steps
	}
	beside := func(open string, steps []check.Step) []check.Step { return append(told(open)[:1], steps...) }
	waiting, active := setting("a", 5, wire.PolicyWaiting), setting("a", 1, wire.PolicyActive)
	looser := func(step check.Step) check.Step {
		step.Call.Policy.MaxTTLSeconds++
		return step
	}
	asTight := setting("b", 1, wire.PolicyActive)
	deletion := func(ns string) wire.Call {
		return wire.Call{Verb: wire.DeletePolicy, Policy: &wire.Policy{Namespace: path(ns)}}
	}
	deleted := check.Step{Call: deletion("a"), Reply: wire.Reply{Policy: &wire.PolicyStatus{State: wire.PolicyDeleted}}}
	for i, c := range []struct {
		story string
		then  []check.Step
		cause check.Case
	}{
		{"a/b>c", policy(memory.Conflict, "a", 1), ""},
		{"a/b>c", policy(memory.Conflict, "a/b", 1), ""},
		{"a/b>c", policy(memory.Conflict, "c", 1), ""},
		{"a/b<c", policy(memory.Conflict, "a", 1), ""},
		{"a/b>a/c", policy(memory.Conflict, "a", 1), ""},
		{"{id}@>t:{id}@ t:u{id}@a>b", policy(memory.Conflict, "a", 1), ""},
		{"", beside("a/b<c", policy(memory.Conflict, "a", 5)), ""},

		{"a/b>c a>d d>a", policy(memory.Conflict, "a/b", 1), check.PolicyInDoubt},
		{"a/b>c a>d d>a", policy(memory.NeedsFloor, "a/b", 1), ""},
		{"u{id}@a>b v{id}@a>c", policy(memory.Conflict, "a", 1), check.PolicyInDoubt},

		{"", rekey("a/b", "c", waiting), ""},
		{"", early(rekey("a#{k}", "c#m:{k}", waiting)), ""},

		{"", rekey("b", "a/b", active), check.CapAtStake},
		{"a>c", rekey("b", "c/b", active), check.CapAtStake},
		{"", rekey("b", "a/b", active, asTight), ""},
		{"", rekey("b", "a/b", active, looser(setting("b", 1, wire.PolicyActive))), check.CapAtStake},
		{"", rekey("b", "a/b", active, setting("b", 5, wire.PolicyWaiting)), check.CapAtStake},
		{"", rekey("b", "a/b", active, asTight, looser(setting("b", 5, wire.PolicyWaiting))), check.CapAtStake},
		{"", rekey("b", "c/b", active), ""},
		{"", rekey("a/b", "a/c", active), ""},
		{"", rekey("b", "a/b", active, deleted), ""},
		{"a>c", []check.Step{active, refused(memory.Conflict, deletion("c"))}, check.CapAtStake},
		{"a>c", []check.Step{active, refused(memory.Conflict, deletion("a"))}, ""},
		{"", []check.Step{active, refused(memory.Conflict, deletion("a/b"))}, ""},

		{"a>b", rekey("c", "a"), check.NameReused},
		{"a<b", rekey("c", "b/c"), check.NameReused},
		{"a>b", rekey("b", "a"), ""},
		{"a<b", rekey("a", "b"), ""},
		{"a>b", rekey("b", "c"), ""},
		{"ana@>bo@", rekey("cy@", "ana@"), check.NameReused},
		{"ana@>bo@", rekey("bo@", "ana@"), ""},
		{"ana@>bo@", rekey("cy@", "di@"), ""},
	} {
		report := check.Judge(&check.History{Steps: script(slices.Concat(told(c.story), c.then)...)}, check.Options{})
		if excused := report.Broken[check.Available] == 0; excused != (c.cause != "") || excused && report.Hard[c.cause] != 1 {
			t.Errorf("case %d, after %q: want the cause %q, and got %v", i, c.story, c.cause, report.Hard)
		}
	}
}

func TestKeysThatHaveLeftExcuseNoEraseOnceTheyHaveExpired(t *testing.T) {
	for excused, deadline := range []check.Time{10_000 * ms, 19_000 * ms} {
		moved := callOn(wire.Put, 0, ms, check.Result{Revision: 1, ExpiresAt: deadline}, "b")
		moved.Ops[0].Key, moved.Ops[0].Deadline = "x:k", deadline
		erase := callOn(wire.EraseNamespace, 20_000*ms, 20_001*ms, check.Result{}, "b")
		erase.Ops[0].Key, erase.Results, erase.Err = "", nil, memory.Conflict
		history := check.History{Steps: script(told("b#x:{id}>a#{id}")...), Calls: []check.Call{moved, erase}}
		if report := check.Judge(&history, check.Options{}); report.Hard[check.EraseRefused] != excused {
			t.Errorf("%d refusals are excused, want %d: %v", report.Hard[check.EraseRefused], excused, report.Violations)
		}
	}
}
