package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// A terminal runs commands, with lethe on its path, against a cluster of its own.
type terminal struct {
	t       *testing.T
	cluster *dev.Cluster
	dir     string
}

type commandResult struct {
	stdout, stderr string
	code           int
}

func newTerminal(t *testing.T) *terminal {
	term := &terminal{t, devtest.Start(t, dev.Config{Gateways: 1, Lease: 2 * time.Second}), t.TempDir()}
	if err := os.Symlink(devtest.Binary(t), filepath.Join(term.dir, "lethe")); err != nil {
		t.Fatal(err)
	}
	return term
}

func (term *terminal) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(devtest.Context(term.t), name, args...)
	cmd.Dir, cmd.WaitDelay = term.dir, time.Second
	cmd.Env = append(os.Environ(), "LETHE_ENDPOINT="+term.cluster.Endpoint(), "PATH="+term.dir+":"+os.Getenv("PATH"), "no_proxy=*")
	return cmd
}

func (term *terminal) exec(stdin, name string, args ...string) commandResult {
	term.t.Helper()
	var stdout, stderr strings.Builder
	cmd := term.command(name, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		term.t.Fatal(err)
	}
	return commandResult{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// expect runs a shell command, and checks its exit code and that its output has
// each of the texts.
func (term *terminal) expect(code int, command string, texts ...string) commandResult {
	term.t.Helper()
	result := term.exec("", "bash", "-o", "pipefail", "-c", command)
	if result.code != code {
		term.t.Fatalf("$ %s\n%s%sexit code %d, want %d", command, result.stdout, result.stderr, result.code, code)
	}
	for _, text := range texts {
		if !strings.Contains(result.stdout+result.stderr, text) {
			term.t.Errorf("$ %s\n%s%slacks %q", command, result.stdout, result.stderr, text)
		}
	}
	return result
}
