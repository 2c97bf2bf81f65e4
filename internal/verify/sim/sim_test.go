package sim_test

import (
	"io"
	"iter"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/sim"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

func sweep(t *testing.T, seeds iter.Seq[uint64]) (total sim.Tally) {
	for result := range sim.Sweep(seeds, runtime.GOMAXPROCS(0)) {
		if total.Add(&result.Tally); result.Err != nil {
			t.Errorf("go run ./internal/verify/sim/cmd/lethesim replay %d\n%v", result.Seed, result.Err)
		}
	}
	return total
}

// TestSlice also fails if its seeds have missed a hard case.
func TestSlice(t *testing.T) {
	longtest.Mark(t)
	total := sweep(t, sim.Seeds(1, 240))
	harsh := sweep(t, sim.Seeds(sim.FirstHarshSeed, 120))
	total.Add(&harsh)
	plots := sweep(t, sim.Seeds(sim.FirstSideliningSeed, 60))
	total.Add(&plots)
	if err := total.Err(); err != nil && !t.Failed() {
		t.Errorf("%v\n%s", err, &total)
	}
}

func TestAFewSeeds(t *testing.T) { sweep(t, sim.Seeds(241, 24)) }

func TestDates(t *testing.T) {
	longtest.Mark(t)
	sweep(t, sim.Seeds(sim.FirstDatedSeed, 30))
}

func TestChangedAddresses(t *testing.T) {
	longtest.Mark(t)
	sweep(t, sim.Seeds(sim.FirstMovingSeed, 30))
}

func TestAKeyPastItsRateInBytes(t *testing.T) {
	longtest.Mark(t)
	if total := sweep(t, sim.Seeds(sim.FirstRatedSeed, 24)); total.Cases[sim.PastByteRate] == 0 {
		t.Errorf("there was no case of: %s", sim.PastByteRate)
	}
}

func TestFaultsAtEachStepOfASwap(t *testing.T) {
	longtest.Mark(t)
	total := sweep(t, sim.Seeds(sim.FirstSwappingSeed, 36))
	for _, c := range sim.SwapCases {
		if total.Cases[c] == 0 {
			t.Errorf("there was no case of: %s", c)
		}
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	longtest.Mark(t)
	text, err := os.ReadFile("testdata/failed-seeds.txt")
	if err != nil {
		t.Fatal(err)
	}
	var seeds []uint64
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		for field := range strings.FieldsSeq(line) {
			seed, err := strconv.ParseUint(field, 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			seeds = append(seeds, seed)
		}
	}
	sweep(t, slices.Values(seeds))
}

func TestSameSeedSameRun(t *testing.T) {
	longtest.Mark(t)
	seeds := map[uint64]uint64{}
	some := append(slices.Collect(sim.Seeds(1, 6)), sim.FirstHarshSeed, sim.FirstHarshSeed+1)
	for first := range sim.Sweep(slices.Values(some), runtime.GOMAXPROCS(0)) {
		again := sim.Run(first.Seed, sim.Options{Trace: io.Discard, Frames: first.Seed == 1})
		if again.Fingerprint != first.Fingerprint || again.String() != first.String() {
			t.Errorf("seed %d ran differently the second time", first.Seed)
		}
		if other, ok := seeds[first.Fingerprint]; ok {
			t.Errorf("seeds %d and %d have one fingerprint", first.Seed, other)
		}
		seeds[first.Fingerprint] = first.Seed
	}
}
