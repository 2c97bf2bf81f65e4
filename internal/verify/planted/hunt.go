package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/verify/sim"
)

// hangsAfter ends a mutant that spins. That is no catch.
const hangsAfter = 45 * time.Minute

// hunt says what catches a bug. It fails if nothing does, if the bug does not
// build, or if its catcher also fails without it.
func hunt(ctx context.Context, root string, shared cache, all *combined, b *bug, seeds Seeds) (catcher string, err error) {
	ctx, cancel := context.WithTimeout(ctx, hangsAfter)
	defer cancel()
	if all.serves(ctx, b) {
		return all.hunt(ctx, b, seeds)
	}
	return huntAlone(ctx, root, shared, b, seeds)
}

// huntAlone gives the bug a build of its own.
func huntAlone(ctx context.Context, root string, shared cache, b *bug, seeds Seeds) (catcher string, err error) {
	dir, err := os.MkdirTemp("", "lethe-planted-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.overlay(root, dir)
	if err != nil {
		return "", err
	}
	if b.test.name != "" {
		if err := b.test.passes(ctx, root, shared); err != nil {
			return "", err
		}
	}
	own, err := shared.fork(filepath.Join(dir, "cache"))
	if err != nil {
		return "", err
	}
	if b.test.name != "" {
		return b.test.verdict(own.output(ctx, root, append(withOverlay(overlay), b.test.command()...)...))
	}
	mutant := filepath.Join(dir, "mutant")
	if err := buildSimulator(ctx, root, own, overlay, mutant); err != nil {
		return "", fmt.Errorf("it does not build: %w", err)
	}
	return search(ctx, root, mutant, b, seeds)
}

// buildSimulator builds a mutant: this very program, with the overlay in the store that it simulates.
func buildSimulator(ctx context.Context, root string, c cache, overlay, mutant string) error {
	_, err := c.output(ctx, root, "go", "build", overlay, "-buildvcs=false", "-ldflags=-s -w", "-o", mutant, "./internal/verify/planted")
	return err
}

// search has a mutant look for a seed that shows the bug, and runs that seed without the bug.
func search(ctx context.Context, root, mutant string, b *bug, seeds Seeds) (catcher string, err error) {
	// A seed runs the same at any speed, so it gives way to the tests, some of which watch the clock.
	out, err := output(ctx, root, "nice", "env", chosenBug+"="+b.name, mutant, "search", b.name, fmt.Sprint("--from=", seeds.From), fmt.Sprint("--count=", seeds.Count))
	if err != nil {
		return "", err
	}
	var found catch
	if err := json.Unmarshal(out, &found); err != nil {
		return "", err
	}
	if err := sim.Run(found.Seed, sim.Options{}).Err; err != nil {
		return "", fmt.Errorf("seed %d also fails without the bug: %s", found.Seed, headline(err))
	}
	return fmt.Sprintf("seed %-5d %s", found.Seed, found.By), nil
}

// cleanRuns has each test's run without a bug, which all the bugs that name it share.
var cleanRuns sync.Map // of test to func() ([]byte, error)

func (t test) command() []string {
	return []string{"go", "test", "./internal/" + t.pkg, "-vet=off", "-count=1", "-failfast", "-timeout=5m", "-run=^" + t.name + "$"}
}

func (t test) passes(ctx context.Context, root string, shared cache) error {
	clean, _ := cleanRuns.LoadOrStore(t, sync.OnceValues(func() ([]byte, error) {
		return shared.output(ctx, root, t.command()...)
	}))
	if out, err := clean.(func() ([]byte, error))(); err != nil {
		return fmt.Errorf("%s also fails without the bug: %w\n%s", t.name, err, out)
	}
	return nil
}

// withOverlay starts the command of a test that may meet a bug.
func withOverlay(overlay string) []string {
	// In the environment, the bug also reaches the binaries that the test builds.
	flags := "GOFLAGS=" + os.Getenv("GOFLAGS") + " " + overlay
	// Property tests would spend half a minute shrinking the failure, leave a file with it, and replay it from then on.
	return []string{"env", flags, "RAPID_SHRINKTIME=0s", "RAPID_NOFAILFILE=true"}
}

// verdict judges the test's run with a bug.
func (t test) verdict(out []byte, err error) (catcher string, missed error) {
	switch {
	case err == nil:
		return "", fmt.Errorf("it survived %s", t.name)
	case !bytes.Contains(out, []byte("--- FAIL: "+t.name)):
		return "", fmt.Errorf("%s did not run: %w\n%s", t.name, err, out)
	}
	return "test " + t.pkg + "." + t.name, nil
}

// output returns what a command prints, and its complaints as the error.
func output(ctx context.Context, dir, name string, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%.4000s (%w)", bytes.TrimSpace(complaints.Bytes()), err)
	}
	return out, err
}

func headline(err error) string {
	first, _, _ := strings.Cut(err.Error(), "\n")
	return fmt.Sprintf("%.200s", first)
}

// A catch is a run in which a bug showed.
type catch struct {
	Seed uint64
	By   string
}

// searchCmd is what a mutant runs.
type searchCmd struct {
	Name string `arg:""`
	Seeds
}

// results runs the seeds. Most bugs show in the first few, where more workers would only run seeds in vain.
func (s Seeds) results(yield func(*sim.Result) bool) {
	few := min(s.Count, 40)
	for result := range sim.Sweep(sim.Seeds(s.From, few), 2) {
		if !yield(result) {
			return
		}
	}
	sim.Sweep(sim.Seeds(s.From+few, s.Count-few), min(max(runtime.GOMAXPROCS(0), 2), 8))(yield)
}

func (c *searchCmd) Run(ctx context.Context) error {
	b, err := named(c.Name)
	if err != nil {
		return err
	}
	otherwise := ""
	c.From += b.seeds
	for result := range c.results {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case result.Err == nil:
		case result.Report.Broken[b.promise] > 0:
			return json.NewEncoder(os.Stdout).Encode(catch{result.Seed, "checker: " + string(b.promise) + " " + b.promise.Title()})
		case b.sign.message != "" && strings.Contains(result.Err.Error(), b.sign.message):
			return json.NewEncoder(os.Stdout).Encode(catch{result.Seed, "simulator: " + b.sign.name})
		default:
			otherwise = fmt.Sprintf(", though seed %d failed in another way: %s", result.Seed, headline(result.Err))
		}
	}
	return fmt.Errorf("it survived %d seeds%s", c.Count, otherwise)
}
