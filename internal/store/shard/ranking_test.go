package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func scored(result wire.Result) (all []string) {
	for _, r := range records(result) {
		all = append(all, fmt.Sprintf("%s %.3f", r.Key, r.Score))
	}
	return all
}

func TestASearchKeepsToItsFields(t *testing.T) {
	b := newBench(t)
	for key, value := range map[string]string{
		"top":    `{"title":"tea","body":"a long text, of which no word counts"}`,
		"nested": `{"meta":{"tags":["tea"],"by":"Ana"}}`,
		"dotted": `{"meta.tags":{"first":"tea"}}`,
		"else":   `{"body":"tea","titles":"tea","meta":{"by":"tea"},"tags":"tea"}`,
		"bare":   `"tea"`,
	} {
		b.ok("ana", put(key, value, forever))
	}
	search := func(fields ...string) []string {
		found := scored(b.ok("ana", wire.Op{Kind: wire.Search, Query: "tea", Limit: 9, Ranking: &wire.Ranking{Fields: fields}}))
		return slices.Sorted(slices.Values(found))
	}
	// Three of five have the word, and the mean length is 0.6.
	if got, want := search("title", "meta.tags"), []string{"dotted 0.479", "nested 0.479", "top 0.479"}; !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
	if got, want := search("meta", "meta.by", "meta"), search("meta"); len(got) != 2 || !slices.Equal(got, want) {
		t.Errorf("paths that overlap find %q, want %q", got, want)
	}
}

func TestEachHalfLifeHalvesAScore(t *testing.T) {
	b := newBench(t)
	write := func(key string, embedding ...float32) {
		op := put(key, `"tea"`, forever)
		op.Embedding = memory.VectorOf(embedding)
		b.wait(time.Hour)
		b.ok("ana", op)
	}
	write("opposite", -1, 0)
	write("exact", 1, 0)
	write("near", 3, 4)
	write("far", 7, 24)
	write("erased", 1, 0)
	b.ok("ana", on(wire.EraseKey, "erased"))
	b.wait(10_000 * time.Hour) // which changes no score

	toward, hourly := memory.VectorOf([]float32{1, 0}), &wire.Ranking{HalfLife: time.Hour}
	for _, c := range []struct {
		query     string
		embedding memory.Vector
		want      []string
	}{
		{"", toward, []string{"near 0.300", "far 0.280", "exact 0.250", "opposite -1.000"}},
		{"tea", nil, []string{"far 0.105", "near 0.053", "exact 0.026", "opposite 0.013"}},
		{"tea", toward, []string{"far 0.820", "near 0.450", "exact 0.250", "opposite 0.062"}},
	} {
		var got []string
		for offset := 0; offset < 6; offset += 2 {
			page := wire.Op{Kind: wire.Search, Query: c.query, Embedding: c.embedding, Ranking: hourly, Offset: offset, Limit: 2}
			got = append(got, scored(b.ok("ana", page))...)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("the pages have %q, want %q", got, c.want)
		}
	}
}

func TestScoresKeepTheirOrderAfterThousandsOfHalfLives(t *testing.T) {
	b := newBench(t)
	b.ok("ana", put("best", `"tea tea"`, forever))
	b.ok("ana", put("worse", `"tea and much else"`, forever))
	b.wait(5000 * time.Hour)
	b.ok("ana", put("newest", `"coffee"`, forever))

	search := wire.Op{Kind: wire.Search, Query: "tea", Limit: 2, Ranking: &wire.Ranking{HalfLife: time.Hour}}
	found := records(b.ok("ana", search))
	if len(found) != 2 || found[0].Key != "best" || found[0].Score <= found[1].Score || found[1].Score <= 0 {
		t.Errorf("found %+v", found)
	}
}

func TestASearchByAgeThatIsFoundAgainHasTheOrderOfAFreshOne(t *testing.T) {
	for seed := range uint64(200) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		change := func(times int) {
			for range times {
				b.wait(time.Duration(random.IntN(500)) * time.Millisecond)
				if key := fmt.Sprint(random.IntN(20)); random.IntN(4) == 0 {
					b.ok("ana", on(wire.EraseKey, key))
				} else {
					b.ok("ana", embedded(key, "tea", float32(random.NormFloat64())))
				}
			}
		}
		revisions := func(op wire.Op) (all []uint64) {
			for _, r := range records(b.ok("ana", op)) {
				all = append(all, r.Revision)
			}
			return all
		}
		change(30)
		op := scans(random.IntN(3), 1+random.IntN(9))["by age"]
		again, fetch := op, op
		slow := b.slowPage(op)
		if fetch.Offset, fetch.Only = 0, slow.Ranked; !slices.Equal(revisions(fetch), slow.Ranked) {
			t.Fatalf("seed %d: the fetch has another order than %v", seed, slow.Ranked)
		}
		again.Cursor = slow.Report
		change(random.IntN(5))
		if got, want := revisions(again), revisions(op); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: found again %v, want %v", seed, got, want)
		}
	}
}

func TestAnIndexOfFieldsFollowsTheirRenaming(t *testing.T) {
	b, indexes := newBench(t), newLibrary()
	b.ok("ana", put("notes/k", `{"text":"tea"}`, forever))
	findsIn := func(version memory.Version, shown string) {
		t.Helper()
		snapshot := b.store.Snapshot()
		defer snapshot.Close()
		b.version = version
		for _, field := range []string{"text", "content"} {
			search := wire.Op{Kind: wire.Search, Query: "tea", Limit: 2, Ranking: &wire.Ranking{Fields: []string{field}}}
			if found := indexes.check(t, standpoint{b.state, snapshot}, b.request("ana", search), 0) > 0; found != (field == shown) {
				t.Errorf("version %d is shown the field %s, and in %s it finds: %t", version, shown, field, found)
			}
		}
	}
	m := notesToEpisodic
	findsIn(2, "text")
	b.run(m, wire.Check, wire.Move)
	findsIn(1, "text")
	findsIn(2, "content")
	b.run(m, wire.Commit)
	findsIn(2, "content")
}
