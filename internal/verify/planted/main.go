// Command planted shows that the tests can fail. It plants one bug at a time in
// the store, and demands that the simulator catch it.
//
// A bug is an edit of the source, which exists only in a temporary overlay for
// the go command. So the store has no switches, and no build can ship a bug.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
)

type cli struct {
	Run     runCmd     `cmd:"" default:"withargs" help:"Plant each bug in turn. Exits non-zero unless all are caught."`
	List    listCmd    `cmd:"" help:"Say what each bug is."`
	Overlay overlayCmd `cmd:"" help:"Print the flag that plants one bug in any go command."`
	Search  searchCmd  `cmd:"" hidden:""`
}

// Seeds is the range in which each bug must show. Any change to the store
// reshuffles the runs, so no bug is tied to a seed.
type Seeds struct {
	From  uint64 `default:"1" help:"The first seed."`
	Count uint64 `default:"5000" help:"How many seeds a bug may survive."`
}

type runCmd struct {
	Names []string `arg:"" optional:"" help:"The bugs; by default all."`
	Seeds
}

// fewBugs are built one by one in the user's own cache, which spares them a build of everything.
const fewBugs = 10

func (c *runCmd) Run(ctx context.Context) error {
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	var chosen []*bug
	for _, name := range c.Names {
		b, err := named(name)
		if err != nil {
			return err
		}
		chosen = append(chosen, b)
	}
	for i := 0; len(c.Names) == 0 && i < len(bugs); i++ {
		chosen = append(chosen, &bugs[i])
	}
	var shared cache
	var all *combined
	began := time.Now()
	if len(chosen) > fewBugs {
		dir, err := os.MkdirTemp("", "lethe-planted-cache-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		if shared, err = newCache(ctx, root, filepath.Join(dir, "cache")); err != nil {
			return err
		}
		if all, err = newCombined(ctx, root, dir, shared, chosen); err != nil {
			return err
		}
		fmt.Printf("%d of %d bugs share one build, which took %v\n", len(all.bugs), len(chosen), time.Since(began).Round(time.Second))
	}

	// The simulator's bugs have no test, and go first: a few of them need many seeds.
	// Tests of several packages then follow each other, so that few hunts wait for one build.
	slices.SortStableFunc(chosen, func(a, b *bug) int { return cmp.Compare(a.test.name, b.test.name) })
	var hunts errgroup.Group
	var missed atomic.Int64
	hunts.SetLimit(max(runtime.GOMAXPROCS(0), 2))
	const row = "%-32s %-7s %-6v %s\n"
	fmt.Printf(row, "BUG", "BREAKS", "TOOK", "CAUGHT BY")
	for _, b := range chosen {
		hunts.Go(func() error {
			began := time.Now()
			catcher, err := hunt(ctx, root, shared, all, b, c.Seeds)
			if err != nil {
				missed.Add(1)
				catcher = "NOTHING: " + err.Error()
			}
			if ctx.Err() == nil {
				fmt.Printf(row, b.name, b.promise, time.Since(began).Round(time.Second), catcher)
			}
			return ctx.Err()
		})
	}
	if err := hunts.Wait(); err != nil {
		return err
	}
	if n := missed.Load(); n > 0 {
		return fmt.Errorf("%d of %d bugs were not caught", n, len(chosen))
	}
	fmt.Printf("all %d bugs were caught in %v\n", len(chosen), time.Since(began).Round(time.Second))
	return nil
}

type listCmd struct{}

func (listCmd) Run() error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, b := range bugs {
		fmt.Fprintf(out, "%s\t%s\t%s\n", b.name, b.promise, b.mistake)
	}
	return out.Flush()
}

type overlayCmd struct {
	Name string `arg:"" help:"The bug."`
}

func (c *overlayCmd) Run() error {
	b, err := named(c.Name)
	if err != nil {
		return err
	}
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "lethe-planted-")
	if err != nil {
		return err
	}
	flag, err := b.overlay(root, dir)
	fmt.Println(flag)
	return err
}

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	if goMod := strings.TrimSpace(string(out)); err != nil || filepath.Base(goMod) == "go.mod" {
		return filepath.Dir(goMod), err
	}
	return "", fmt.Errorf("run this inside Lethe's source tree")
}

func main() {
	debug.SetGCPercent(800) // runs make much garbage and keep little
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&cli{}, kong.Name("planted"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Plants bugs in Lethe, and demands that its tests catch them."))
	parsed.FatalIfErrorf(parsed.Run())
}
