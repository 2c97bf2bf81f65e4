// Compare measures Lethe and its peers in turn, on the same cores and data and
// with every answer checked. It runs on Linux; docs/performance.md has the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Shape    []string `default:"day,cold,concurrent,fleet,dense" help:"Of those, single, light, batch, busy and churn."`
	Systems  []string `default:"lethe,lethe-unhurried,valkey,postgres,roofline" help:"Of: ${systems}."`
	Lethe    []string `default:"lethe" sep:"none" placeholder:"'BINARY [FLAG...]'" help:"A lethe binary, with more flags for its nodes. May be repeated."`
	Postgres []string `default:"postgres" sep:"none" placeholder:"'BINARY [FLAG...]'" help:"The same for PostgreSQL, to try other settings."`
	Clients  []string `type:"existingfile" placeholder:"BINARY" help:"For each --lethe, the compare whose Go client makes the turns (default: this one)."`
	Case     []string `default:"turn" help:"Run in this order on each cluster. Of: ${cases}."`
	Repeats  int      `placeholder:"N" help:"Runs of each system, each on a new cluster with new data (default: 3, but 1 of day, cold and churn)."`

	Duration time.Duration `default:"15s" help:"The length of a measurement."`
	Slice    time.Duration `default:"1s" help:"How long a system is measured before the next has its turn."`
	Rate     float64       `placeholder:"N" help:"Turns a second, in place of the shape's."`
	Owners   int           `placeholder:"N" help:"Owners, in place of the shape's."`
	Working  int           `placeholder:"N" help:"The turns' records that are alive at any time, in place of the shape's."`
	MemoryMB int           `name:"memory-mb" placeholder:"N" help:"Each replica's memory, the kernel's cache included, in place of the shape's."`

	Secure bool `help:"TLS on every connection, with API keys for Lethe and a password for PostgreSQL. Other peers and the roofline go without."`

	RekeyRate int `placeholder:"N" help:"Rows a second per node in a re-key (default: the nodes' own in the change case, and no limit in day)."`

	ServerCores string `default:"0-5" help:"The cores that all servers share."`
	ClientCores string `default:"6-11" help:"The cores that all clients share."`
	JudgeCores  string `default:"12-15" help:"The cores of this process, which loads the data and judges the calls."`
	Cgroup      string `type:"existingdir" placeholder:"DIR" help:"The control group under which memory is limited (default: this process's)."`
	Dir         string `type:"existingdir" help:"Where the clusters keep their data (default: the temporary directory)."`
	Plot        string `type:"path" placeholder:"FILE" help:"Draw the curve case there, as SVG."`
	Profiles    string `type:"existingdir" placeholder:"DIR" help:"Write CPU profiles there: of one client throughout, and of a Lethe node in each case. They cost a little speed."`

	Transfer []string `placeholder:"LOAD" help:"Measure import and export in place of the shapes: all, or of ${loads}."`

	doorOptions
}

func main() {
	var o options
	cli := kong.Parse(&o, kong.Name("compare"), kong.Description("Measure Lethe and its peers in turn."),
		kong.Vars{"systems": names(systems), "cases": names(cases), "loads": names(loads)})
	if assignment := os.Getenv(workerVariable); assignment != "" {
		cli.FatalIfErrorf(work(assignment))
		return
	}
	if role := os.Getenv(rooflineVariable); role != "" {
		serveRoofline(role)
	}
	cli.FatalIfErrorf(pin(o.JudgeCores))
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

func (o *options) run(ctx context.Context) (failures error) {
	if len(o.Doors) > 0 {
		return o.runDoors(ctx)
	}
	if len(o.Transfer) > 0 {
		return o.runTransfers(ctx)
	}
	chosen, err := o.systems()
	if err != nil {
		return err
	}
	for _, name := range o.Case {
		if cases[name] == nil {
			return fmt.Errorf("there is no case %q; choose from %s", name, names(cases))
		}
	}
	var wanted []shape
	for _, name := range o.Shape {
		i := slices.IndexFunc(shapes, func(s shape) bool { return s.name == name })
		if i < 0 {
			return fmt.Errorf("there is no shape %q; see --help", name)
		}
		wanted = append(wanted, o.adjusted(shapes[i]))
	}
	var ratios strings.Builder
	for _, s := range wanted {
		var all results
		err := o.runShape(ctx, s, chosen, &all)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		fmt.Printf("\n== %s\n", s.name)
		if all.print(os.Stdout, chosen); o.Plot != "" {
			err = errors.Join(err, os.WriteFile(o.Plot, plot(chosen, all.curves), 0o644))
		}
		if failures = errors.Join(failures, err); err == nil { // a ratio that left out a system would flatter the rest
			all.printRatio(&ratios, s.name, chosen)
		}
	}
	fmt.Print("\n", ratios.String())
	return failures
}

func (o *options) runShape(ctx context.Context, shape shape, chosen []system, all *results) (failures error) {
	for run := range shape.repeats {
		fmt.Printf("\n%s: run %d of %d\n", shape.name, run+1, shape.repeats)
		seed, turns := rand.Uint64N(1<<48), new(rota)
		var trials []func()
		for _, s := range chosen {
			if ctx.Err() != nil || s.inMemory && shape.memoryMB > 0 || s.bound && shape.share > 0 {
				continue
			}
			t := &trial{options: o, shape: shape, system: s, results: all, rota: turns}
			trials = append(trials, func() {
				if err := t.run(ctx, seed); err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: run %d of %s failed: %w", shape.name, run+1, s.name, err))
				}
			})
		}
		together := max(len(trials), 1)
		if shape.memoryMB > 0 { // one system's upkeep would be in the way of the others' disk reads
			together = 1
		}
		for some := range slices.Chunk(trials, together) {
			turns.run(some)
		}
	}
	return failures
}

// systems returns those asked for, Lethe's once for each binary.
func (o *options) systems() (chosen []system, err error) {
	for _, name := range o.Systems {
		s, ok := systems[name]
		if !ok {
			return nil, fmt.Errorf("there is no system %q; choose from %s", name, names(systems))
		}
		s.kind, s.name = name, name
		commands := s.command
		switch {
		case s.bound:
			chosen = append(chosen, s)
		case s.ours:
			commands = o.Lethe
		case name == "postgres":
			commands = o.Postgres
		}
		for i, command := range commands {
			if s.command = strings.Fields(command); len(s.command) == 0 {
				return nil, errors.New("--lethe and --postgres need a binary")
			}
			if s.clients = ""; s.ours && i < len(o.Clients) {
				s.clients = o.Clients[i]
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

func names[V any](m map[string]V) string { return strings.Join(slices.Sorted(maps.Keys(m)), ", ") }
