package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestSearchRanksOnlyTheEmbeddingsThatItSelects(t *testing.T) {
	b := newBench(t)
	const count = 2500
	var ops []wire.Op
	for i := range count {
		namespace := "dense"
		if i%500 == 7 {
			namespace = "sparse"
		}
		op := put(fmt.Sprint(namespace, "/", i), "{}", forever)
		if i%10 != 1 {
			op.Embedding = memory.VectorOf([]float32{count, float32(i)}) // the oldest is the nearest
		}
		if ops = append(ops, op); len(ops) == 50 {
			b.ok("ada", ops...)
			ops = nil
		}
	}
	for _, c := range []struct {
		namespace string
		only      []uint64
		want      []string
	}{
		{"dense", nil, []string{"0", "2", "3", "4", "5", "6", "8"}},
		{"sparse", nil, []string{"7", "507", "1007", "1507", "2007"}},
		{"dense", []uint64{5, 900, 5, 8, 1}, []string{"0", "4", "899"}},
	} {
		op := wire.Op{Kind: wire.Search, Namespace: ns(c.namespace), Embedding: memory.VectorOf([]float32{1, 0}), Limit: 7, Only: c.only}
		var got []string
		for _, r := range records(b.ok("ada", op)) {
			got = append(got, r.Key)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("in %s, of %v: found %v, want %v", c.namespace, c.only, got, c.want)
		}
	}
}

func TestDeadRecordsSwayNoScore(t *testing.T) {
	b := newBench(t)
	for _, owner := range []string{"ada", "bob"} {
		b.ok(owner, put("n/1", `"green tea"`, forever), put("n/2", `"tea with milk and cake"`, forever), put("n/3", `"coffee"`, forever))
	}
	hidden := put("n/hidden", `"tea"`, forever)
	hidden.Unindexed = true
	b.ok("bob", hidden, put("n/brief", `"tea tea"`, ttl(time.Second)), put("n/gone/1", `"cake"`, forever), put("other/1", `"tea"`, forever))
	b.ok("bob", eraseNamespace("n/gone"))
	b.wait(2 * time.Second)
	scores := func(owner string) (all []string) {
		for _, r := range records(b.ok(owner, wire.Op{Kind: wire.Search, Namespace: ns("n"), Query: "tea cakes", Limit: 10})) {
			all = append(all, fmt.Sprint(r.Key, " ", r.Score))
		}
		return all
	}
	if got, want := scores("bob"), scores("ada"); len(want) != 2 || !slices.Equal(got, want) {
		t.Errorf("beside dead rows the hits are %q, and without them %q", got, want)
	}
}

func TestSearchAmongEmbeddingsOfAnotherSizeIsRefused(t *testing.T) {
	b := newBench(t)
	save := func(path string, floats ...float32) {
		op := put(path, `"tea"`, forever)
		op.Embedding = memory.VectorOf(floats)
		b.ok("ada", op)
	}
	save("old/1", 1, 2, 3)
	save("new/1", 1, 2)
	save("mixed/1", 1, 2)
	save("mixed/2", 1, 2, 3)
	save("erased/1", 1, 2, 3)
	b.ok("ada", eraseNamespace("erased"))
	b.ok("ada", put("old/plain", "1", forever), put("plain/1", "1", forever))
	search := func(namespace, query string) wire.Op {
		return wire.Op{Kind: wire.Search, Namespace: ns(namespace), Query: query, Embedding: memory.VectorOf([]float32{1, 0}), Limit: 5}
	}
	for _, op := range []wire.Op{search("old", ""), search("old", "coffee"), search("mixed", ""), search("mixed", "tea")} {
		refusal := b.refused(memory.InvalidRequest, b.request("ada", op)).Err
		if !strings.Contains(refusal.Message, "has 2 dimensions") || !strings.Contains(refusal.Message, "has 3") {
			t.Errorf("the refusal lacks a size: %v", refusal)
		}
	}
	for namespace, want := range map[string]int{"new": 1, "plain": 0, "erased": 0} {
		if got := len(records(b.ok("ada", search(namespace, "")))); got != want {
			t.Errorf("found %d in %s, want %d", got, namespace, want)
		}
	}
}

func TestSearchAmongEmbeddingsOfAnotherModelIsRefused(t *testing.T) {
	b := newBenchAt(t, memory.NamedModels)
	save := func(path, model string) {
		op := put(path, `"tea"`, forever)
		op.Embedding = memory.VectorsOf([]float32{1, 0}, [][]float32{{0, 1}}).Of(model)
		b.ok("ana", op)
	}
	by := func(namespace, model string) wire.Op {
		return wire.Op{Kind: wire.Search, Namespace: ns(namespace), Embedding: memory.VectorOf([]float32{0, 1}).Of(model), Limit: 500}
	}
	for i := range 100 { // enough for an index
		save(fmt.Sprint("old/", i), "")
		save(fmt.Sprint("new/", i), "large")
	}
	save("new/odd", "small")
	for range 4 {
		for _, model := range []string{"large", "small"} {
			if err := b.refused(memory.InvalidRequest, b.request("ana", by("", model))).Err; !strings.Contains(err.Message, `"large"`) || !strings.Contains(err.Message, `"small"`) {
				t.Fatalf("the refusal is %v", err)
			}
		}
		if all, old := records(b.ok("ana", by("", ""))), records(b.ok("ana", by("old", "small"))); len(all) != 201 || len(old) != 100 || all[0].Score != 1 {
			t.Fatalf("without a name it finds %d, and among those without %d", len(all), len(old))
		}
	}
	save("new/odd", "large")
	if found := records(b.ok("ana", by("", "large"))); len(found) != 201 {
		t.Errorf("once all are of one model, it finds %d", len(found))
	}
}

func TestAModelsNameNeedsItsFloor(t *testing.T) {
	b := newBenchAt(t, memory.NamedModels-1)
	op := put("k", "1", forever)
	op.Embedding = memory.VectorOf([]float32{1}).Of("small")
	b.refused(memory.NeedsFloor, b.request("ana", op))
}

func TestAFilterChangesItsMeaningOnlyAtTheFence(t *testing.T) {
	b := newBenchAt(t, memory.ExactFilters-1)
	b.ok("ana", put("notes/due", `{"text":"tea","at":"2027-01-05T14:00+02:00"}`, forever))
	for want := range 2 {
		for _, op := range []wire.Op{list("notes", 10), {Kind: wire.Search, Query: "tea", Limit: 10}} {
			op.Filter = []byte(`{"at":"2027-01-05T12:00:00Z"}`)
			if got := len(records(b.ok("ana", op))); got != want {
				t.Errorf("at fence %d, a read of kind %d finds %d", b.state.StoreFence(), op.Kind, got)
			}
		}
		b.fenceStore(memory.ExactFilters)
	}
}

func TestARepeatMustNameTheSameModelIfBothAttemptsSayWhich(t *testing.T) {
	ops := hasher.Text("ops")
	bare, small, large := wire.Fingerprint(ops), wire.FingerprintWithModels(ops, hasher.Text("small")), wire.FingerprintWithModels(ops, hasher.Text("large"))
	for _, each := range []struct {
		fence         memory.Version
		first, second uint64
		want          memory.Code
	}{
		{memory.FingerprintedModels, small, small, ""},
		{memory.FingerprintedModels, small, large, memory.Conflict},
		{memory.FingerprintedModels, bare, small, ""},
		{memory.FingerprintedModels, small, bare, ""},
		{memory.FingerprintedModels, wire.Fingerprint(hasher.Text("others")), small, memory.Conflict},
		{memory.FingerprintedModels - 1, bare, small, memory.Conflict},
	} {
		b := newBenchAt(t, each.fence)
		req := b.request("ana", put("k", `1`, forever))
		req.Fingerprint = each.first
		b.send(req)
		req.Fingerprint = each.second
		if each.want != "" {
			b.refused(each.want, req)
		} else if resp := b.send(req); resp.Err != nil || resp.Results[0].Revision != 1 {
			t.Errorf("%+v: the repeat gets %v, or has applied", each, resp.Err)
		}
	}
}
