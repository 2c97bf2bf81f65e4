package shard_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// runAcrossRollbacks reads "journal/1" during a re-key, which is rolled back. So are those to
// each of the detours. Then the first one starts again. The run is told each live name on the way.
func runAcrossRollbacks(b *bench, detours []string, meanwhile func(r *graphRun, live string)) *graphRun {
	r := runOn(b)
	r.resaves("notes/1")
	for i, to := range append(append([]string{"journal"}, detours...), "journal") {
		r.openRekey("notes", to)
		if i == 0 {
			r.gets("journal/1")
		}
		meanwhile(r, to+"/1")
		if i <= len(detours) {
			r.run(renaming("notes", to), wire.Audit, wire.Restore)
			meanwhile(r, "notes/1")
		}
	}
	return r
}

func TestAGuardFollowsANameThatReturnsToItsRecord(t *testing.T) {
	for _, detours := range [][]string{nil, {"diary"}, {"journal", "diary"}} {
		t.Run(strings.Join(detours, " "), func(t *testing.T) {
			moments := 0
			r := runAcrossRollbacks(newBench(t), detours, func(r *graphRun, _ string) {
				r.erase("absent")
				moments++
			})
			r.saves(copyOf("journal/1"), copyOf("notes/1"))

			for erasedAt := range moments {
				for _, whole := range []bool{false, true} {
					moment := 0
					r := runAcrossRollbacks(newBench(t), detours, func(r *graphRun, live string) {
						if moment == erasedAt && whole {
							r.ok("ana", eraseNamespace(strings.TrimSuffix(live, "/1")))
						} else if moment == erasedAt {
							r.erase(live)
						}
						moment++
					})
					r.isRefused("erased", copyOf("journal/1"))
					r.isRefused("erased", copyOf("notes/1"))
				}
			}
		})
	}
}

func TestAtFloor6AGuardRefusesANameThatReturns(t *testing.T) {
	r := runAcrossRollbacks(newBenchAt(t, memory.ReturnedNames-1), nil, func(*graphRun, string) {})
	r.isRefused("another item", copyOf("journal/1"))
}
