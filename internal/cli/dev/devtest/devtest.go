// Package devtest gives a test a cluster of real processes.
package devtest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// Patience is how long a test waits for what should take a moment. It is long
// enough for a busy machine.
const Patience = 90 * time.Second

// build has `go run` print the binary's path instead of running it. From the
// second time on that path lies in the go command's cache, so all test packages
// share one binary and leave none behind.
var build = sync.OnceValues(func() (path string, err error) {
	module, err := goCommand("list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	// The go command reuses a test's result until a file that it looked at changes.
	for _, pattern := range []string{"go.*", "c*/*", "cmd/*/*", "internal/*/*", "internal/*/*/*"} {
		sources, _ := filepath.Glob(filepath.Join(module, pattern))
		for _, source := range sources {
			_, _ = os.Stat(source)
		}
	}
	for range 5 {
		if path, err = goCommand("run", "-exec", "echo", filepath.Join(module, "cmd", "lethe")); err != nil {
			return "", err
		}
		if _, err = os.Stat(path); err == nil {
			break
		}
	}
	return path, err
})

func goCommand(args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w\n%s", cmd, err, &complaints)
	}
	return strings.TrimSpace(string(output)), nil
}

// Binary returns the path of a lethe binary built from this tree.
func Binary(t testing.TB) string {
	t.Helper()
	longtest.Mark(t)
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start returns a cluster that serves, and closes it when the test ends. Unless
// cfg says otherwise it has three small nodes, four shards and no gateway.
func Start(t testing.TB, cfg dev.Config) *dev.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	cfg.Dir, cfg.Nodes, cfg.Shards = cmp.Or(cfg.Dir, t.TempDir()), cmp.Or(cfg.Nodes, 3), cmp.Or(cfg.Shards, 4)
	moreArgs := cfg.NodeArgs
	cfg.NodeArgs = func(id wire.NodeID) []string {
		args := []string{"--memory-mb=128"}
		if cfg.GatewaysInNodes {
			args[0] = "--memory-mb=512"
		}
		if moreArgs != nil {
			args = append(args, moreArgs(id)...)
		}
		return args
	}
	c, err := dev.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			showLogs(t, c)
		}
	})
	if err := c.Start(Context(t)); err != nil {
		t.Fatal(err)
	}
	return c
}

func showLogs(t testing.TB, c *dev.Cluster) {
	for _, p := range c.Processes() {
		log, _ := os.ReadFile(p.LogPath)
		t.Logf("the end of %s:\n%s", p.LogPath, log[max(0, len(log)-4000):])
	}
}

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Dial returns a client of the cluster, and closes it when the test ends.
func Dial(t testing.TB, c *dev.Cluster, options client.Options) *client.Client {
	t.Helper()
	options.Nodes = c.Addresses()
	cl, err := client.Dial(Context(t), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cl.Close() })
	return cl
}

// Eventually calls check until it returns nil, and fails the test with its last
// error if that takes longer than Patience.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(20 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", Patience, err)
		}
	}
}

// GiveName erases an owner, and gives their name to another by a re-key to version 2, which the client must have.
func GiveName(t testing.TB, c *client.Client, to, name string) {
	t.Helper()
	ctx := Context(t)
	if _, err := c.ClearOwner(ctx, name); err != nil {
		t.Fatal(err)
	}
	m := client.Migration{Name: "rename", Version: 2, From: client.Pattern{Owner: &to}, To: client.Pattern{Owner: &name}}
	Eventually(t, func() error {
		status, err := c.StartMigration(ctx, m, client.MigrationOptions{})
		if err == nil && status.State != wire.Moved {
			err = fmt.Errorf("the re-key is %s", status.State)
		}
		return err
	})
}
