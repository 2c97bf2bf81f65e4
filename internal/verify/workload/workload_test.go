package workload

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// awkward is a user's input: repeated values of any type, and names that look like patterns or like fresh ones.
var awkward = []Record{
	{Name: memory.Name{Owner: "{ü}", Namespace: memory.NewNamespace("{a}", ""), Key: "{k}"}, Value: []byte(`1`)},
	{Name: memory.Name{Owner: "{ü}", Key: "no namespace"}, Value: []byte(`1`), Embedding: []float32{1, 2}},
	{Name: memory.Name{Owner: "x", Namespace: memory.NewNamespace("turns"), Key: "D1:1"}, Value: []byte(`{"text": "hi"}`)},
	{Name: memory.Name{Owner: "x", Namespace: memory.NewNamespace("turns", "r1"), Key: "r2:k"}, Value: []byte(`null`)},
}

func worlds(seed uint64) []*World {
	return []*World{
		New(Config{Seed: seed, Adversarial: 0.7}),
		New(Config{Seed: seed, Adversarial: 0.7, Input: awkward, Suffix: "/2"}),
		New(Config{Seed: seed, Adversarial: 0.7, Input: awkward[1:2]}),
	}
}

// release draws a history of re-keys, the last of which stays open.
func release(w *World, rng *rand.Rand, count int) (r *Releases, renames []wire.Rename) {
	r = &Releases{}
	for i := range count {
		m := w.DrawRekey(r, rng, memory.Version(i+2))
		rename, status := wire.Rename{Migration: m, State: wire.BothNames}, wire.MigrationStatus{Migration: m, State: wire.Moving}
		r.Observe(&status)
		if i < count-1 {
			if rename.State, status.State = wire.NewNames, wire.Committed; rng.IntN(3) == 0 {
				rename.State, status.State = wire.OldNames, wire.RolledBack
			}
			r.Observe(&status)
		}
		renames = append(renames, rename)
	}
	return r, renames
}

func TestUsualNamesAreLiveAndApart(t *testing.T) {
	longtest.Mark(t)
	for seed := range uint64(200) {
		for _, w := range worlds(seed) {
			r, renames := release(w, rand.New(rand.NewPCG(seed, 0)), 1+int(seed%10))
			history, err := rekey.NewHistory(renames)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			taken := map[memory.Name]bool{}
			for i := range w.Records() {
				var names [2]memory.Name
				for j, version := range []memory.Version{1, 99} {
					call := w.Process("p", version).Load(r, i)
					names[j] = memory.Name{Owner: call.Owner, Namespace: call.Ops[0].Namespace, Key: call.Ops[0].Key}
					if _, status := history.Resolve(names[j]); status != rekey.Live || taken[names[j]] {
						t.Fatalf("seed %d: %v is retired, or another record's", seed, names[j])
					}
				}
				if twin, ok := history.Open().Twin(names[0]); ok != (names[0] != names[1]) || ok && twin != names[1] {
					t.Fatalf("seed %d: %v and %v are not the two names of one record", seed, names[0], names[1])
				}
				taken[names[0]], taken[names[1]] = true, true
			}
		}
	}
}

func TestCallsAreValidUniqueAndRepeatable(t *testing.T) {
	for _, w := range worlds(7) {
		r, _ := release(w, rand.New(rand.NewPCG(7, 0)), 6)
		var shipped Releases
		if text, err := json.Marshal(r); err != nil || json.Unmarshal(text, &shipped) != nil {
			t.Fatal("releases do not survive JSON")
		}
		p, twin := w.Process("p", 3), w.Process("p", 3)
		values, kinds := map[string]bool{}, map[wire.OpKind]bool{}
		for range 5000 {
			call := p.Next(r, 1e15)
			if !reflect.DeepEqual(call, twin.Next(&shipped, 1e15)) {
				t.Fatal("the same seed drew another call")
			}
			request := wire.Request{Owner: call.Owner, Ops: call.Ops, ID: memory.Hash{1}, NotAfter: 1}
			if err := request.Check(); err != nil && err.Code != memory.ExpiryRequired {
				t.Fatal(err)
			}
			for _, op := range call.Ops {
				if op.Kind == wire.Put && values[string(op.Value)] {
					t.Fatalf("%s was put twice", op.Value)
				}
				values[string(op.Value)], kinds[op.Kind] = true, true
			}
		}
		for _, kind := range alone {
			if !kinds[kind] && (kind != wire.EraseNamespace || !w.shelves[0].IsRoot()) {
				t.Errorf("no operation of kind %d was drawn", kind)
			}
		}
	}
}

func TestStandardTurn(t *testing.T) {
	p, kinds := New(Config{}).Process("p", 1), map[wire.OpKind]int{}
	for range turnCalls {
		kinds[p.Next(&Releases{}, 0).Ops[0].Kind]++
	}
	if want := (map[wire.OpKind]int{wire.List: 6, wire.Get: 3, wire.Put: 1}); !reflect.DeepEqual(kinds, want) {
		t.Errorf("a turn is %v, not %v", kinds, want)
	}
}

// The drill demands that an erase of it succeeds, even if it has gone.
func TestAChainsFirstNameIsNeverInDoubt(t *testing.T) {
	reused := 0
	for seed := range uint64(1000) {
		w := New(Config{Seed: seed})
		r, renames := release(w, rand.New(rand.NewPCG(seed, 0)), 12)
		history, err := rekey.NewHistory(renames)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		p := w.Process("p", 99)
		chain := p.Chain(r, 0)
		others, proved := history.VouchesForKey(memory.Name{Owner: chain.Owner, Namespace: chain.Ops[0].Namespace, Key: chain.Ops[0].Key})
		if !proved {
			t.Errorf("seed %d: it has no proof", seed)
		}
		reused += len(others)
		for key := range w.Keys {
			if name := r.aliases(w.record(0, key).Name, p.Version).usual.Name; slices.Contains(others, name) {
				t.Errorf("seed %d: it may mean %v too", seed, name)
			}
		}
	}
	if reused < 10 {
		t.Errorf("only %d had been used before", reused)
	}
}
