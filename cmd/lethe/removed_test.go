package main

import (
	"os"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestSystemdDoesNotRestartARemovedNode(t *testing.T) {
	t.Parallel()
	term := &terminal{t, devtest.Start(t, dev.Config{Nodes: 4, Gateways: 1, Shards: 1}), t.TempDir()}
	if got := term.exec("", devtest.Binary(t), "node", "remove", "4"); got.code != 0 {
		t.Fatalf("%+v", got)
	}
	if got := term.exec("", devtest.Binary(t), "node", "can-stop", "4"); got.code != 1 || !strings.Contains(got.stderr, "no longer a member") {
		t.Errorf("can-stop vouches for whatever machine had that id: %+v", got)
	}
	removed := term.cluster.Nodes[3]
	removed.Kill()
	if got := term.exec("", removed.Argv[0], removed.Argv[1:]...); got.code != 2 || !strings.Contains(got.stderr, "barred") {
		t.Errorf("its next start ended with %+v", got)
	}
	if unit, err := os.ReadFile("../../deploy/systemd/lethe-node.service"); !strings.Contains(string(unit), "\nRestartPreventExitStatus=2\n") {
		t.Errorf("the unit restarts it (%v)", err)
	}
}
