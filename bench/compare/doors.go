package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// doorOptions are for the turn from Python and TypeScript; docs/client-speed.md has the method.
type doorOptions struct {
	Doors     []string `placeholder:"NAME" help:"Measure these in place of the shapes: all, or of python, python-batch, python-asyncio, langgraph, typescript and typescript-at-once."`
	Checkout  string   `default:"." type:"existingdir" help:"The repository, which has the doors' programs."`
	SDK       []string `name:"sdk" type:"existingdir" placeholder:"DIR" help:"For each --lethe, the sdk directory whose clients make the turns (default: the checkout's)."`
	Processes int      `default:"8" help:"The processes that make a door's turns."`
}

var doors = []string{"python", "python-batch", "python-asyncio", "langgraph", "typescript", "typescript-at-once"}

type language struct {
	interpreter, program string
	warmupTurns          int // of each process, after which its compiler has little left to do
}

func languageOf(door string) language {
	if strings.HasPrefix(door, "typescript") {
		return language{"node", "caller.js", 2000}
	}
	return language{"python", "caller.py", 100}
}

var doorShape = shape{rate: 240, owners: 96}

// runDoors measures each door of each system in alternating slices, and ends with Lethe's figures over PostgreSQL's.
func (o *options) runDoors(ctx context.Context) (failures error) {
	if slices.Equal(o.Doors, []string{"all"}) {
		o.Doors = doors
	}
	for _, door := range o.Doors {
		if !slices.Contains(doors, door) {
			return fmt.Errorf("there is no door %q; choose from %s", door, strings.Join(doors, ", "))
		}
	}
	shape := o.adjusted(doorShape)
	if shape.processes = o.Processes; shape.processes < 1 || shape.processes > shape.owners {
		return fmt.Errorf("--processes must be 1 to %d, since each has owners of its own", shape.owners)
	}
	o.Systems = slices.DeleteFunc(o.Systems, func(name string) bool { return !strings.HasPrefix(name, "lethe") && name != "postgres" })
	if at := slices.Index(o.Systems, "lethe"); at >= 0 {
		o.Systems[at] = "lethe-http"
	}
	chosen, err := o.systems()
	if err != nil {
		return err
	}
	var all results
	for run := 0; run < shape.repeats && failures == nil; run++ {
		fmt.Printf("\ndoors: run %d of %d\n", run+1, shape.repeats)
		seed, turns, lethes := rand.Uint64(), new(rota), 0
		var trials []func()
		for _, s := range chosen {
			sdk := filepath.Join(o.Checkout, "sdk")
			if s.ours {
				if i := lethes % len(o.Lethe); i < len(o.SDK) {
					sdk = o.SDK[i]
				}
				lethes++
			}
			t := &trial{options: o, shape: shape, system: s, results: &all, rota: turns}
			trials = append(trials, func() {
				if err := t.withServers(func() error { return t.tryDoors(ctx, sdk, seed) }); err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: %w", s.name, err))
				}
			})
		}
		turns.run(trials)
	}
	fmt.Println("\n== doors")
	if all.print(os.Stdout, chosen); failures == nil {
		all.printOverPostgres(o.Doors, chosen)
	}
	return failures
}

const medianWait, totalCPU = "median wait, µs", "CPU of client and servers, µs a turn"

func (r *results) printOverPostgres(doors []string, systems []system) {
	for _, s := range systems {
		for _, door := range doors {
			var ratios []any
			for _, f := range r.figures {
				if peer := f.runs["postgres"]; s.ours && peer != nil && (f.name == door+": "+medianWait || f.name == door+": "+totalCPU) {
					runs := slices.Clone(f.runs[s.name])
					for i := range runs {
						runs[i] /= peer[i]
					}
					ratios = append(ratios, median(runs), runs)
				}
			}
			if ratios != nil {
				fmt.Printf("%-18s %s / postgres: %s\n", door, s.name, fmt.Sprintf("wait %.2f %.2f, CPU %.2f %.2f", ratios...))
			}
		}
	}
}

func (t *trial) tryDoors(ctx context.Context, sdk string, seed uint64) error {
	to, err := t.system.start(ctx, t.servers)
	if to.Processes = 1; err == nil {
		t.store, err = t.system.dial(ctx, to, t.servers)
	}
	if err != nil {
		return err
	}
	where := []string{"lethe", to.Endpoint}
	if peer, ok := t.store.(*postgres); ok {
		where = []string{"postgres", "postgres://bench@" + to.Addresses[0] + "/postgres?sslmode=disable"}
		if _, err := peer.writers.Exec(ctx, `alter table memories alter value type json using null`); err != nil {
			return err
		}
	}
	for _, t.current = range t.Doors {
		if err := t.tryDoor(ctx, sdk, where, seed); err != nil {
			return fmt.Errorf("%s: %w", t.current, err)
		}
	}
	return nil
}

func (t *trial) tryDoor(ctx context.Context, sdk string, where []string, seed uint64) error {
	t.rota.yield()
	var callers []*caller
	for range t.shape.processes {
		c, err := t.startCaller(ctx, sdk, where)
		if err != nil {
			return err
		}
		defer c.stop()
		callers = append(callers, c)
	}
	for i, c := range callers {
		c.script = newScript(fmt.Sprint(t.current, "-", i), t.shape.owners/t.shape.processes, rand.NewPCG(seed, uint64(i)))
		if err := c.ask(map[string]any{"load": c.script.load()}, new(any)); err != nil {
			return err
		}
	}
	if err := t.settle(ctx); err != nil {
		return err
	}
	if _, err := t.makeTurns(callers, languageOf(t.current).warmupTurns, math.Inf(1)); err != nil {
		return err
	}
	var made []madeTurn
	var servers, clients float64
	for range max(t.Duration/t.Slice, 1) {
		t.rota.yield()
		before := t.servers.totalCPUSeconds()
		more, err := t.makeTurns(callers, max(int(t.Slice.Seconds()*t.shape.rate)/len(callers), 1), t.shape.rate)
		if err != nil {
			return err
		}
		t.servers.awaitIdle(ctx)
		made, servers = append(made, more...), servers+t.servers.totalCPUSeconds()-before
	}
	var waits, readWaits []float64
	for _, turn := range made {
		waits, readWaits, clients = append(waits, 1e6*turn.Wait), append(readWaits, 1e6*turn.ReadWait), clients+turn.CPU
	}
	slices.Sort(waits)
	perTurn := 1e6 / float64(len(made))
	t.note(medianWait, median(waits))
	t.note("median wait for the reads, µs", median(readWaits))
	t.note("p99 wait, µs", waits[len(waits)*99/100])
	t.note(totalCPU, (clients+servers)*perTurn)
	t.note("CPU of the client, µs a turn", clients*perTurn)
	t.note("CPU of the servers, µs a turn", servers*perTurn)
	return nil
}

// A madeTurn is what a caller tells of one turn. Times are seconds.
type madeTurn struct {
	Wait, ReadWait, CPU float64
	Digest              uint32
}

// makeTurns has the callers begin turns at an even pace, and checks what each read.
func (t *trial) makeTurns(callers []*caller, each int, rate float64) ([]madeTurn, error) {
	made := make([][]madeTurn, len(callers))
	gap := float64(len(callers)) / rate
	var group errgroup.Group
	scripted := make([][]scriptedTurn, len(callers))
	for i, c := range callers {
		scripted[i] = c.script.turns(each)
	}
	for i, c := range callers {
		group.Go(func() error {
			err := c.ask(map[string]any{"turns": scripted[i], "gap": gap, "after": float64(i) / rate}, &made[i])
			if err == nil && !slices.EqualFunc(made[i], scripted[i], func(m madeTurn, s scriptedTurn) bool { return m.Digest == s.digest }) {
				return errors.New("a turn got a wrong answer")
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(made...), err
}

// A caller is a Python or Node.js process. It answers each line of JSON with one.
type caller struct {
	script  *script
	orders  *json.Encoder
	answers *json.Decoder
	stop    func()
}

func (t *trial) startCaller(ctx context.Context, sdk string, where []string) (*caller, error) {
	l := languageOf(t.current)
	argv := []string{"-c", t.ClientCores, l.interpreter, filepath.Join(t.Checkout, "bench/compare/doors", l.program), t.current}
	cmd := exec.CommandContext(ctx, "taskset", append(argv, where...)...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(sdk, "python/src"), "LETHE_MODULE="+filepath.Join(sdk, "typescript/dist/index.js"))
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	to, from, stop, err := startPiped(cmd)
	return &caller{orders: json.NewEncoder(to), answers: json.NewDecoder(from), stop: stop}, err
}

func (c *caller) ask(order, answer any) error {
	err := c.orders.Encode(order)
	if err == nil {
		err = c.answers.Decode(answer)
	}
	if err != nil {
		return fmt.Errorf("a caller has failed; docs/client-speed.md says what it needs: %w", err)
	}
	return nil
}
