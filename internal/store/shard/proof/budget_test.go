package proof_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/proof"
	"github.com/lanternway/lethe/internal/store/shard/rules/rulestest"
	"github.com/lanternway/lethe/internal/wire"
)

// prove also returns the most bytes that one slice has allocated.
func prove(t *testing.T, o *rulestest.Owner, ops ...wire.Op) (code memory.Code, slices int, mostBytes uint64) {
	p := proof.New(o.Rules, rulestest.Request(ops...))
	for ; !p.Done; slices++ {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if !p.ByPatterns(o.Rules) {
			if err := p.Prove(o.Rules, o.Owner, func() bool { return false }); err != nil {
				t.Fatal(err)
			}
		}
		runtime.ReadMemStats(&after)
		mostBytes = max(mostBytes, after.TotalAlloc-before.TotalAlloc)
	}
	if p.Refusal != nil {
		code = p.Refusal.Code
	}
	return code, slices, mostBytes
}

// threadOf returns one whose id has the owner's name so many times.
func threadOf(names int) memory.Namespace {
	return memory.Conversation(slices.Repeat([]string{"ana"}, names))
}

func erasesIn(ns memory.Namespace, count int) (ops []wire.Op) {
	for i := range count {
		ops = append(ops, wire.Op{Kind: wire.EraseKey, Namespace: ns, Key: fmt.Sprint(i)})
	}
	return ops
}

func putsIn(ns memory.Namespace, count, ancestors int) []wire.Op {
	put := wire.Op{Kind: wire.Put, Namespace: ns, Key: "k", Ancestors: slices.Repeat([]memory.Source{{Key: "s"}}, ancestors)}
	return slices.Repeat([]wire.Op{put}, count)
}

func TestAnIDFullOfItsOwnersNameTakesLittleMemory(t *testing.T) {
	o, thread := rulestest.New(t, 1), threadOf(1000)
	o.Add(memory.Name{Owner: "ana", Namespace: thread, Key: "k"}, time.Hour)
	if code, _, bytes := prove(t, o, erasesIn(thread, 200)...); code != memory.TooLarge || bytes > 16<<20 {
		t.Errorf("the batch got %q, and one slice took %d bytes", code, bytes)
	}
}

func TestAThreadWithAnyIDCanBeErased(t *testing.T) {
	o, thread := rulestest.New(t, 1), threadOf(1000)
	o.Add(memory.Name{Owner: "ana", Namespace: thread, Key: "0"}, time.Hour)
	for _, erase := range append(erasesIn(thread, 1), wire.Op{Kind: wire.EraseNamespace, Namespace: thread}) {
		if code, _, _ := prove(t, o, erase); code != "" {
			t.Errorf("an erase of kind %d got %q", erase.Kind, code)
		}
	}
}

func TestAnEraseMissesNoSpellingThatIsTooFarIntoAnID(t *testing.T) {
	for names, want := range map[int]memory.Code{32: memory.InvalidRequest, 33: memory.TooLarge} {
		o := rulestest.New(t, 1)
		stored := memory.NewNamespace(memory.Conversations, strings.Repeat("ana/", names-1)+memory.OwnerLabel)
		o.Add(memory.Name{Owner: "ana", Namespace: stored, Key: "0"}, time.Hour)
		for _, erase := range append(erasesIn(threadOf(names), 1), wire.Op{Kind: wire.EraseNamespace, Namespace: threadOf(names)}) {
			if code, _, _ := prove(t, o, erase); code != want {
				t.Errorf("with %d names, an erase of kind %d got %q, want %q", names, erase.Kind, code, want)
			}
		}
	}
}

func TestABatchSearchesItsOwnersRowsOnlySoOften(t *testing.T) {
	o := rulestest.New(t, 1)
	for i := range 1000 {
		o.Add(rulestest.Name("notes", fmt.Sprint(i)), time.Hour)
	}
	for count, want := range map[int]memory.Code{10: "", wire.MaxOps: memory.TooLarge} {
		p := proof.New(o.Rules, rulestest.Request(erasesIn(memory.NewNamespace("drafts-*"), count)...))
		for !p.Done {
			if err := p.Prove(o.Rules, o.Owner, func() bool { return false }); err != nil {
				t.Fatal(err)
			}
		}
		if refused := p.Refusal != nil; refused != (want != "") || refused && p.Refusal.Code != want {
			t.Errorf("%d erases got %v, want %q", count, p.Refusal, want)
		}
	}
}

func TestABatchsOwnPutsCountTowardsItsProof(t *testing.T) {
	notes := memory.NewNamespace("notes")
	saved := memory.NewNamespace(memory.Conversations, memory.OwnerLabel+"/"+strings.Repeat("x", 200), "heads", "root")
	for name, test := range map[string]struct {
		ops  []wire.Op
		want memory.Code
	}{
		"a saver prunes":                        {erasesIn(saved, wire.MaxOps), ""},
		"a saver rewrites a thread":             {append(putsIn(saved, 500, 0), erasesIn(saved, 500)...), ""},
		"as many ancestors as the log traces":   {append(putsIn(notes, 512, 16), erasesIn(saved, 488)...), ""},
		"each of those against many spellings":  {append(putsIn(notes, 512, 16), erasesIn(threadOf(32), 488)...), memory.TooLarge},
		"each of those against the owner label": {append(putsIn(notes, 512, 16), erasesIn(memory.NewNamespace(slices.Repeat([]string{"ana"}, 32)...), 488)...), memory.TooLarge},
	} {
		code, slices, _ := prove(t, rulestest.New(t, 1), test.ops...)
		if code != test.want || slices > 100 || code != "" && slices < 10 {
			t.Errorf("%s: got %q after %d slices, want %q", name, code, slices, test.want)
		}
	}
}

func TestAnEraseOfAStoredKeyIsHeldAgainstNoPut(t *testing.T) {
	o, notes := rulestest.New(t, 1), memory.NewNamespace("users", "ana", "notes")
	erases := erasesIn(notes, 500)
	for _, erase := range erases {
		o.Add(memory.Name{Owner: "ana", Namespace: notes, Key: erase.Key}, time.Hour)
	}
	sources := slices.Repeat([]memory.Source{{Key: strings.Repeat("s", 72)}}, 16)
	summaries := slices.Repeat([]wire.Op{{Kind: wire.Put, Namespace: notes, Key: "summary", Sources: sources}}, 500)
	if code, _, _ := prove(t, o, append(summaries, erases...)...); code != "" {
		t.Errorf("a batch that replaces 500 memories by derived ones got %q", code)
	}
}
