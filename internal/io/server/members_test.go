package server_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

func (r *rig) join() *dev.Process {
	r.t.Helper()
	p, err := r.Join(devtest.Context(r.t))
	r.must(err)
	return p
}

// node runs one of the commands that take a node's id.
func (r *rig) node(command string, p *dev.Process, succeeds bool, words ...string) {
	r.t.Helper()
	r.lethe(fmt.Sprintf("node %s %d --nodes %s", command, p.ID, strings.Join(r.Addresses(), ",")), succeeds, words...)
}

func (r *rig) awaitStatus(what string, holds func(*client.Status) bool) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		status, err := r.client.Status(r.t.Context())
		if err == nil && (!holds(status) || slices.ContainsFunc(status.Shards, func(s wire.ShardStatus) bool { return len(s.MovingTo) > 0 })) {
			err = fmt.Errorf("waiting until %s: %+v, %+v", what, status.Nodes, status.Shards)
		}
		return err
	})
}

// The client knows only the founders' addresses.
func TestEveryFounderIsRetiredWithoutAFailedRequest(t *testing.T) {
	r := newRig(t)
	founders := slices.Clone(r.Nodes)
	r.node("drain", founders[0], false, "join another node first")
	for _, p := range founders {
		r.join()
		r.node("remove", p, true, "is removed")
		r.awaitFailure(p, "was removed")
		r.progress()
	}
	if refusal := r.refused.Load(); refusal != nil {
		t.Error(*refusal)
	}
	r.node("drain --cancel", founders[0], false, "barred for ever")
	r.lethe(fmt.Sprintf("node status --peers 4=%s", r.Nodes[3].Address), true, "node 5 at", "node 6 at")

	for _, p := range r.Nodes[3:] {
		p.Kill()
		r.must(p.ForgetWitness())
	}
	for _, p := range r.Nodes[3:] {
		r.must(p.Start())
	}
	r.progress()
}

func TestDeadNodeIsReplacedAndComesBackHarmless(t *testing.T) {
	r := newRig(t, "--replace-after=3s")
	dead, other := r.Nodes[0], r.Nodes[1]
	r.node("can-stop --wait=1m", other, true, "may be stopped")
	dead.Kill()
	r.node("can-stop", other, false, "do not stop node 2")
	r.join()
	r.awaitStatus("node 1 is replaced", func(s *client.Status) bool { return s.Nodes[0].Groups == 0 })

	// After a reboot it would have waited for the dead node.
	r.node("can-stop --wait=1m", other, true)
	other.Kill()
	r.must(other.ForgetWitness())
	r.progress()
	r.restart()
	r.awaitStatus("node 1 has work again", func(s *client.Status) bool { return s.Nodes[0].Groups >= 3 })
	r.proveWhole(dead)
}

func TestADrainDoesNotCallASilentDiskEmpty(t *testing.T) {
	r := newRig(t)
	r.Nodes[0].Kill()
	r.join()
	r.node("drain", r.Nodes[0], true, "may still hold rows")
}

func TestJoinedNodeKeepsItsID(t *testing.T) {
	r := newRig(t)
	p := r.join()
	r.node("drain", r.Nodes[0], true, "holds nothing")
	join := "node --join " + r.Nodes[1].Address + " --dir "
	r.lethe(join+t.TempDir()+" --listen "+p.Address+" --advertise :7500", false, "--advertise")
	r.lethe(join+t.TempDir()+" --listen "+p.Address, false, "free that address")

	// It moves to the address of the node that was drained, and loses its store.
	r.node("remove", r.Nodes[0], true)
	r.awaitFailure(r.Nodes[0])
	address := r.Nodes[0].Address
	r.lethe(join+t.TempDir()+" --id 4 --listen "+address, false, "node 4 is running")
	r.lethe(join+t.TempDir()+" --id 9 --listen "+address, false, "no node 9")
	r.lethe(join+r.Nodes[0].Dir+" --listen "+address, false, "add that node's --id")
	p.Kill()
	r.lethe("node discard --force --dir "+p.Dir, true)
	p.Address = address
	r.must(p.Start("--listen", address))
	r.await(p, "equal to its peers", func(g wire.GroupState) bool { return g.Digests > 0 })

	// And a founder's place is taken from an empty directory.
	founder := r.Nodes[2]
	founder.Kill()
	r.must(os.RemoveAll(founder.Dir))
	founder.Argv = append(founder.Argv, "--join", p.Address, "--listen", founder.Address)
	r.must(founder.Start())
	r.await(founder, "equal to its peers", func(g wire.GroupState) bool { return g.Digests > 0 })
	r.awaitStatus("no id is added", func(s *client.Status) bool { return len(s.Nodes) == 4 })
	r.Nodes[1].Kill()
	r.progress()
}
