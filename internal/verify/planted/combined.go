package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// A combined build holds many bugs, of which the environment chooses one or none.
// So each test package, and the simulator, is built once for all of them.
type combined struct {
	root, dir string
	cache     cache
	overlay   string
	bugs      []*bug

	binaries  sync.Map // of package to func() (string, error)
	cleanRuns sync.Map // of test to func() error
}

// newCombined builds the simulator with those of the bugs that fit and compile.
func newCombined(ctx context.Context, root, dir string, shared cache, bugs []*bug) (*combined, error) {
	for {
		files, fit := combine(root, bugs)
		overlay, err := writeOverlay(files, dir)
		if err != nil {
			return nil, err
		}
		c := &combined{root: root, dir: dir, cache: shared, overlay: overlay, bugs: fit}
		_, err = shared.output(ctx, root, "go", "build", overlay, "./internal/...")
		if err == nil {
			return c, buildSimulator(ctx, root, shared, overlay, c.simulator())
		}
		bugs = slices.DeleteFunc(slices.Clone(fit), func(b *bug) bool { return b.blamedBy(err) })
		if len(bugs) == len(fit) {
			return nil, fmt.Errorf("the combined build: %w", err)
		}
	}
}

func (b *bug) blamedBy(compiler error) bool {
	return slices.ContainsFunc(strings.Fields(compiler.Error()), func(word string) bool {
		return strings.HasPrefix(filepath.Base(word), b.name+twinSuffix+":")
	})
}

func (c *combined) simulator() string { return filepath.Join(c.dir, "simulator") }

// serves says whether this build can judge a bug. Twins change what the compiler inlines and
// keeps on the stack, so a test that counts allocations may fail here with no bug chosen.
func (c *combined) serves(ctx context.Context, b *bug) bool {
	if c == nil || !slices.Contains(c.bugs, b) {
		return false
	}
	if b.test.name == "" {
		return true
	}
	clean, _ := c.cleanRuns.LoadOrStore(b.test, sync.OnceValue(func() error {
		out, err := c.run(ctx, b.test, "")
		if err != nil && ctx.Err() == nil {
			fmt.Printf("%s fails in the combined build, so its bugs get their own: %v\n%.2000s\n", b.test.name, err, out)
		}
		return err
	}))
	return clean.(func() error)() == nil
}

// hunt is the hunt for a bug that this build serves.
func (c *combined) hunt(ctx context.Context, b *bug, seeds Seeds) (catcher string, err error) {
	if b.test.name == "" {
		return search(ctx, c.root, c.simulator(), b, seeds)
	}
	return b.test.verdict(c.run(ctx, b.test, b.name))
}

func (c *combined) run(ctx context.Context, t test, bug string) ([]byte, error) {
	build, _ := c.binaries.LoadOrStore(t.pkg, sync.OnceValues(func() (string, error) {
		dir, err := os.MkdirTemp(c.dir, "")
		if err != nil {
			return "", err
		}
		binary := filepath.Join(dir, filepath.Base(t.pkg)+".test")
		_, err = c.cache.output(ctx, c.root, "go", "test", "-c", c.overlay, "-vet=off", "-ldflags=-s -w", "-o", binary, "./internal/"+t.pkg)
		return binary, err
	}))
	binary, err := build.(func() (string, error))()
	if err != nil {
		return nil, err
	}
	command := append(withOverlay(c.overlay), chosenBug+"="+bug, binary, "-test.failfast", "-test.timeout=5m", "-test.run=^"+t.name+"$")
	return c.cache.output(ctx, filepath.Join(c.root, "internal", t.pkg), command...)
}
