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

// doorOptions are for the turn from Python and TypeScript; docs/performance.md has the method.
type doorOptions struct {
	Doors     []string `placeholder:"NAME" help:"Measure these in place of the shapes: all, or of python, python-batch, python-asyncio, langgraph, typescript and typescript-at-once."`
	Checkout  string   `default:"." type:"existingdir" help:"The repository, which has the doors' programs."`
	SDK       []string `name:"sdk" type:"existingdir" placeholder:"DIR" help:"For each --lethe, the sdk directory whose clients make the turns (default: the checkout's)."`
	Processes int      `default:"8" help:"The processes that make a door's turns."`
	Strangers bool     `help:"Each measured turn is of an owner that its process has never called, and whose leader it so does not know."`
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
	if o.Strangers && shape.processes < 2 {
		return errors.New("--strangers needs two processes, so that each can load another's owners")
	}
	o.Systems = slices.DeleteFunc(o.Systems, func(name string) bool {
		hasDoors := strings.HasPrefix(name, "lethe") && name != "lethe-unhurried"
		return !hasDoors && name != "postgres" && name != "roofline"
	})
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
	over := func(name, system string) (text string, ok bool) {
		at := slices.IndexFunc(r.figures, func(f *figure) bool { return f.name == name })
		return ratios(r.figures[at].runs[system], r.figures[at].runs["postgres"])
	}
	for _, door := range doors {
		for _, s := range systems {
			wait, ok := over(door+": "+medianWait, s.name)
			cpu, _ := over(door+": "+totalCPU, s.name)
			if ok && (s.ours || s.bound) {
				fmt.Printf("%-18s %-12s / postgres: wait %s, CPU %s\n", door, s.name, wait, cpu)
			}
		}
	}
}

// A destination tells a caller how to reach a system.
type destination struct {
	system, address string
	variables       []string
}

func (t *trial) tryDoors(ctx context.Context, sdk string, seed uint64) error {
	to, err := t.system.start(ctx, t.servers)
	if to.Processes = 1; err == nil {
		t.store, err = t.system.dial(ctx, to, t.servers)
	}
	if err != nil {
		return err
	}
	access := []string{"LETHE_TLS=" + to.TLS, "LETHE_API_KEY=" + to.Key}
	access = slices.DeleteFunc(access, func(variable string) bool { return strings.HasSuffix(variable, "=") })
	where := destination{"lethe", to.Endpoint, access}
	if peer, ok := t.store.(*postgres); ok {
		where = destination{system: "postgres", address: postgresURL(to)}
		if _, err := peer.writers.Exec(ctx, `alter table memories alter value type json using null`); err != nil {
			return err
		}
	}
	for _, t.current = range t.Doors {
		if t.system.bound && t.current == "langgraph" { // its store needs more than the roofline answers
			continue
		}
		if err := t.tryDoor(ctx, sdk, where, seed); err != nil {
			return fmt.Errorf("%s: %w", t.current, err)
		}
	}
	return nil
}

func (t *trial) tryDoor(ctx context.Context, sdk string, where destination, seed uint64) error {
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
	slicesOfTime, each := int(max(t.Duration/t.Slice, 1)), max(int(t.Slice.Seconds()*t.shape.rate)/len(callers), 1)
	var strangers []*script
	if t.Strangers {
		var err error
		if strangers, err = t.loadStrangers(callers, slicesOfTime*each, seed); err != nil {
			return err
		}
	}
	if err := t.settle(ctx); err != nil {
		return err
	}
	if _, err := t.makeTurns(callers, languageOf(t.current).warmupTurns, math.Inf(1)); err != nil {
		return err
	}
	for i, s := range strangers {
		callers[i].script = s
	}
	var made []madeTurn
	var servers, clients float64
	for range slicesOfTime {
		t.rota.yield()
		before := t.servers.totalCPUSeconds()
		more, err := t.makeTurns(callers, each, t.shape.rate)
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

// loadStrangers returns a script for each caller, whose owners another caller has loaded.
func (t *trial) loadStrangers(callers []*caller, turns int, seed uint64) (scripts []*script, _ error) {
	var loads errgroup.Group
	for i := range callers {
		s := newStrangers(fmt.Sprint(t.current, "-stranger-", i), turns, rand.NewPCG(^seed, uint64(i)))
		scripts = append(scripts, s)
		loads.Go(func() error { return callers[(i+1)%len(callers)].ask(map[string]any{"load": s.load()}, new(any)) })
	}
	return scripts, loads.Wait()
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

func (t *trial) startCaller(ctx context.Context, sdk string, where destination) (*caller, error) {
	l := languageOf(t.current)
	argv := []string{"-c", t.ClientCores, l.interpreter, filepath.Join(t.Checkout, "bench/compare/doors", l.program), t.current}
	cmd := exec.CommandContext(ctx, "taskset", append(argv, where.system, where.address)...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(sdk, "python/src"), "LETHE_MODULE="+filepath.Join(sdk, "typescript/dist/index.js"))
	cmd.Env = append(cmd.Env, where.variables...)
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
		return fmt.Errorf("a caller has failed; docs/performance.md says what it needs: %w", err)
	}
	return nil
}
