// Command lethesim runs simulator seeds on all cores, or replays one with a trace.
package main

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternway/lethe/internal/verify/sim"
)

type cli struct {
	Run    runCmd    `cmd:"" default:"withargs" help:"Run a range of seeds. Exits non-zero if any fails."`
	Replay replayCmd `cmd:"" help:"Run one seed and print its trace."`
}

type runCmd struct {
	From     uint64 `default:"1" help:"The first seed."`
	Count    uint64 `default:"1000" help:"How many seeds."`
	Workers  int    `help:"How many run at once; the default is one for each core."`
	FailFast bool   `help:"Stop at the first seed that fails."`
}

func (c *runCmd) Run() error {
	if c.Workers < 1 {
		c.Workers = runtime.GOMAXPROCS(0)
	}
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), 2*int64(sim.HeapLimit(c.Workers))))
	var total sim.Tally
	var failed []uint64
	done, began, shown := 0, time.Now(), time.Now()
	for result := range sim.Sweep(sim.Seeds(c.From, c.Count), c.Workers) {
		done++
		if total.Add(&result.Tally); result.Err != nil {
			failed = append(failed, result.Seed)
			first, _, _ := strings.Cut(result.Err.Error(), "\n")
			fmt.Printf("seed %d FAILED: %.400s\n", result.Seed, first)
			if c.FailFast {
				break
			}
		}
		if time.Since(shown) > 10*time.Second {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "%d of %d seeds, %d failed\n", done, c.Count, len(failed))
		}
	}
	fmt.Printf("%s\n%d seeds and %d calls in %v, at commit %s\n", &total, done, total.Report.Calls, time.Since(began).Round(time.Second), commit())
	if len(failed) > 0 {
		slices.Sort(failed)
		return fmt.Errorf("%d seeds failed: %v; see why with: lethesim replay %d", len(failed), failed, failed[0])
	}
	return nil
}

type replayCmd struct {
	Seed   uint64 `arg:"" help:"The seed. It gives the same run only at the same commit."`
	Frames bool   `help:"Also print every message."`
}

func (c *replayCmd) Run() error {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	result := sim.Run(c.Seed, sim.Options{Trace: out, Frames: c.Frames})
	fmt.Fprintf(out, "seed %d at commit %s has the fingerprint %016x\n", c.Seed, commit(), result.Fingerprint)
	return result.Err
}

func commit() string {
	revision, modified := "unknown (use go build, not go run)", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			switch {
			case s.Key == "vcs.revision":
				revision = fmt.Sprintf("%.12s", s.Value)
			case s.Key == "vcs.modified" && s.Value == "true":
				modified = " with changes"
			}
		}
	}
	return revision + modified
}

func main() {
	debug.SetGCPercent(800) // runs make much garbage and keep little
	ctx := kong.Parse(&cli{}, kong.Name("lethesim"), kong.Description("Lethe's deterministic simulator."))
	ctx.FatalIfErrorf(ctx.Run())
}
