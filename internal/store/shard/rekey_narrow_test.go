package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// charged runs a phase through the log, and returns the rows that its batches were charged for.
func (b *bench) charged(m wire.Migration, phase wire.Phase) (rows int) {
	b.begin(m, phase)
	for e := b.state.NextMigrate(16); e != nil; e = b.state.NextMigrate(16) {
		rows += b.apply(b.tick(), e).Rows
	}
	return rows
}

func TestARekeyIsChargedOnlyForTheRowsThatItConcerns(t *testing.T) {
	for text, moves := range map[string]int{
		"notes>facts":             20,
		"notes#{k}>facts#n:{k}":   20,
		"a:{id}@notes>a:{id}@log": 10,
		"a:{id}@>c:{id}@":         210,
	} {
		b, m := newBench(t), migrationOf(text)
		for _, owner := range []string{"a:1", "b:1"} {
			b.fill(owner, "other", 100, forever)
			b.fill(owner, "notes", 10, forever)
			b.fill(owner, "more", 100, forever)
		}
		for _, phase := range []wire.Phase{wire.Check, wire.Move, wire.Audit, wire.Restore} {
			const forOwners = 2
			if rows := b.charged(m, phase); rows > moves+forOwners {
				t.Errorf("the %s of %s was charged for %d rows", phase, text, rows)
			}
		}
		if got := b.state.Report().Migration; got.Moved != uint64(moves) || got.Restored != got.Moved {
			t.Errorf("%s counts %+v", text, got.Counts)
		}
	}
}

// More of them than the index gives at once lie between the rows that move, and some are both.
func TestACheckFindsEachDerivedRowOnce(t *testing.T) {
	const each = 150
	b := newBench(t)
	b.ok("ana", put("facts/gone", "1", ttl(time.Minute)), put("other/source", "1", forever))
	for i := range each {
		b.ok("ana", putFrom(fmt.Sprint("summaries/", i), forever, "facts/gone"), putFrom(fmt.Sprint("summaries/own", i), forever, "other/source"))
		if i%50 == 0 {
			b.ok("ana", put(fmt.Sprint("notes/", i), "1", forever), putFrom(fmt.Sprint("notes/derived", i), forever, "facts/gone"))
		}
	}
	b.wait(time.Hour)
	b.charged(migrationOf("notes>facts"), wire.Check)
	if got := b.state.Report().Migration; got.Collisions != each+3 || got.ToMove != 6 || got.Covered.Rows != each+6 {
		t.Errorf("the check finds %+v", got)
	}
}

// sideBySide gives the same history to a shard whose passes visit all rows, and to one whose passes do not.
type sideBySide struct {
	*testing.T
	all, narrow *bench
	rng         *rand.Rand
}

var (
	narrowOwners = []string{"p:1", "p:2", "q:1", "r:1"}
	narrowShapes = append(slices.Clone(rekeyShapes), "A/x>A/y", "A/x/m>B", "#n:{k}>#m:{k}", "p:{id}@A>p:{id}@B",
		"A/p:1>B/x", "p:{id}@>q:{id}@", "q:{id}@>r:{id}@", "r:{id}@>p:{id}@", "q:{id}@>p:{id}@")
)

func (s *sideBySide) pick(choices ...string) string { return choices[s.rng.IntN(len(choices))] }

func (s *sideBySide) anyNamespace() string {
	return s.pick("a", "b", "c", "d") + s.pick("", "", "/v", "/x", "/x/m", "/{owner}")
}

func (s *sideBySide) anyPath() string { return s.anyNamespace() + s.pick("/1", "/n:1", "/t:2") }

// goOn leaves its erases unswept, so that passes meet dead rows.
func (s *sideBySide) goOn(steps int) {
	for range steps {
		owner, lifetime := s.pick(narrowOwners...), ttl(time.Duration(1+s.rng.IntN(40))*time.Hour)
		ops := []wire.Op{put(s.anyPath(), "1", lifetime)}
		switch s.rng.IntN(16) {
		case 0:
			ops[0] = eraseNamespace(s.anyNamespace())
		case 1:
			ops[0] = on(wire.EraseKey, s.anyPath())
		case 2, 3:
			ops[0] = say(s.anyPath(), lifetime)
		case 4, 5, 6:
			source := s.anyPath()
			ops = []wire.Op{put(source, "1", ttl(time.Minute)), putFrom(s.anyPath(), lifetime, source)}
		case 7:
			s.all.wait(time.Hour)
			s.narrow.wait(time.Hour)
		}
		want, got := s.all.send(s.all.request(owner, ops...)).Err, s.narrow.send(s.narrow.request(owner, ops...)).Err
		if (want == nil) != (got == nil) {
			s.Fatalf("%s's write of %s gets %v, and %v after passes over all rows", owner, ops[0].Namespace, got, want)
		}
	}
}

func (b *bench) liveNames() (names []string) {
	for _, owner := range narrowOwners {
		if resp := b.send(b.request(owner, list("", wire.MaxLimit))); resp.Err == nil {
			for _, record := range records(resp.Results[0]) {
				names = append(names, fmt.Sprint(record.Name, record.Revision))
			}
		}
	}
	return names
}

func (s *sideBySide) run(m wire.Migration, phase wire.Phase) (collisions uint64) {
	want, got := s.all.run(m, phase), s.narrow.run(m, phase)
	if got.Collisions != want.Collisions || got.ToMove != want.ToMove || got.Moved != want.Moved || got.Restored != want.Restored {
		s.Fatalf("the %s of %s counts %+v, and %+v over all rows", phase, m.Name, got.Counts, want.Counts)
	}
	s.goOn(s.rng.IntN(3))
	if got, want := s.narrow.liveNames(), s.all.liveNames(); !slices.Equal(got, want) {
		s.Fatalf("the %s of %s leaves\n%s, and over all rows\n%s", phase, m.Name, got, want)
	}
	return got.Collisions
}

func TestARekeyThatVisitsFewRowsEndsAsOneThatVisitsAll(t *testing.T) {
	refused, ended := 0, 0
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := sideBySide{t, newBenchAt(t, memory.NarrowRekeys-1), newBenchAt(t, memory.NarrowRekeys), rand.New(rand.NewPCG(seed, 3))}
			for range 12 {
				s.goOn(s.rng.IntN(5))
				at := s.rng.Perm(4)
				m := migrationOf(strings.NewReplacer("A", "abcd"[at[0]:][:1], "B", "abcd"[at[1]:][:1]).Replace(s.pick(narrowShapes...)))
				if _, invalid := rekey.Compile(m); invalid != nil {
					t.Fatal(invalid)
				}
				if t.Log(m.Name); s.run(m, wire.Check) > 0 {
					refused++
					s.run(m, wire.Abandon)
					continue
				}
				ended++
				for _, phase := range [][]wire.Phase{{wire.Move, wire.Commit}, {wire.Move, wire.Audit, wire.Restore}}[s.rng.IntN(2)] {
					s.run(m, phase)
				}
			}
		})
	}
	if t.Logf("%d re-keys were refused, and %d ended", refused, ended); min(refused, ended) < 100 {
		t.Error("both outcomes must be common")
	}
}

// A restore that visits few rows is soon past an owner, and does not come back.
func TestAWriteBehindTheRestoreGetsItsOldName(t *testing.T) {
	b, m := newBench(t), migrationOf("notes>facts")
	b.fill("ana", "notes", 2, forever)
	b.run(m, wire.Check, wire.Move, wire.Audit)
	b.begin(m, wire.Restore)
	b.apply(b.tick(), b.state.NextMigrate(1))
	b.ok("ana", put("notes/late", "1", forever))
	b.finish()
	b.holds("ana", "notes/late", "notes/1", "notes/0")
}
