// Compare measures Lethe and its peers in turn, on the same cores and data and
// with every answer checked. It runs on Linux; docs/performance.md has the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Systems []string `default:"lethe,valkey-zset,valkey-keys,valkey-sharded,postgres,etcd,mongodb" help:"Of: ${systems}."`
	Lethe   []string `default:"lethe" sep:"none" placeholder:"'BINARY [FLAG...]'" help:"A lethe binary, with more flags for its nodes. May be repeated; ratios are of the last."`
	Case    []string `default:"turn" help:"Run in this order on each cluster. Of: ${cases}."`
	Repeats int      `default:"3" help:"Runs of each system, each on a new cluster with new data."`

	Owners   int           `default:"5000" help:"Owners loaded."`
	Records  int           `default:"200" help:"Records loaded for each owner."`
	Skew     float64       `default:"0.99" help:"Zipf's exponent for drawing owners; 0 is uniform."`
	MemoryMB int           `name:"memory-mb" help:"Each replica's memory, for Lethe and PostgreSQL (default: Lethe's own default, and 4 GB of buffers)."`
	Duration time.Duration `default:"5s" help:"The length of a measurement."`

	ServerCores string `default:"0-5" help:"The cores that all servers share."`
	DriverCores string `default:"6-15" help:"The cores of this process: the clients and the checks."`
	Dir         string `type:"existingdir" help:"Where the clusters keep their data (default: the temporary directory)."`
	Plot        string `type:"path" placeholder:"FILE" help:"Draw the curve case there, as SVG."`
	Profiles    string `type:"existingdir" placeholder:"DIR" help:"Write CPU profiles of each case there: this process's and a Lethe node's. They cost a little speed."`
}

func main() {
	var o options
	cli := kong.Parse(&o, kong.Name("compare"), kong.Description("Measure Lethe and its peers in turn."),
		kong.Vars{"systems": names(systems), "cases": names(cases)})
	cli.FatalIfErrorf(pin(o.DriverCores))

	// With next to no heap, a client would be judged by how often it made the collector run.
	debug.SetGCPercent(400)
	applicationHeap := make([]byte, 32<<20)
	defer runtime.KeepAlive(applicationHeap)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli.FatalIfErrorf(o.run(ctx))
}

// pin starts this program again on the given cores, so that the runtime sizes itself to them.
func pin(cores string) error {
	const pinned = "LETHE_COMPARE_PINNED"
	if os.Getenv(pinned) != "" {
		return nil
	}
	taskset, err := exec.LookPath("taskset")
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(taskset, append([]string{taskset, "-c", cores, self}, os.Args[1:]...), append(os.Environ(), pinned+"=1"))
}

func (o *options) run(ctx context.Context) error {
	chosen, err := o.systems()
	if err != nil {
		return err
	}
	for _, name := range o.Case {
		if cases[name] == nil {
			return fmt.Errorf("there is no case %q; choose from %s", name, names(cases))
		}
	}
	var all results
	var failures error
	for run := range o.Repeats {
		seed := rand.Uint64N(1 << 48)
		for _, s := range chosen {
			fmt.Printf("\n%s, run %d of %d\n", s.name, run+1, o.Repeats)
			t := &trial{options: o, system: s, results: &all}
			if err := t.run(ctx, seed); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				fmt.Println("  failed:", err)
				failures = errors.Join(failures, fmt.Errorf("%s, run %d: %w", s.name, run+1, err))
			}
		}
	}
	all.print(os.Stdout, chosen)
	if o.Plot != "" {
		failures = errors.Join(failures, os.WriteFile(o.Plot, plot(chosen, all.curves), 0o644))
	}
	if failures != nil {
		return failures // a ratio that left out a system would flatter the rest
	}
	all.printRatio(os.Stdout, chosen)
	return nil
}

// systems returns those asked for, Lethe's once for each binary.
func (o *options) systems() (chosen []system, err error) {
	for _, name := range o.Systems {
		s, ok := systems[name]
		if !ok {
			return nil, fmt.Errorf("there is no system %q; choose from %s", name, names(systems))
		}
		commands := o.Lethe
		if !s.ours {
			commands = []string{s.command[0]}
		}
		for i, command := range commands {
			if s.name, s.command = name, strings.Fields(command); len(s.command) == 0 {
				return nil, errors.New("--lethe needs a binary")
			}
			if len(commands) > 1 {
				s.name = fmt.Sprintf("%s#%d", name, i+1)
			}
			if s.command[0], err = exec.LookPath(s.command[0]); err != nil {
				return nil, fmt.Errorf("%w; install it as docs/performance.md says, or leave %s out of --systems", err, name)
			}
			chosen = append(chosen, s)
		}
	}
	return chosen, nil
}

func names[V any](m map[string]V) string {
	var keys []string
	for key := range m {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return strings.Join(keys, ", ")
}
