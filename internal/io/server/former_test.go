package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

// runElsewhere has a node run for a while from an empty directory, and leaves it stopped.
func (r *rig) runElsewhere(p *dev.Process, flags ...string) {
	r.t.Helper()
	p.Kill()
	dir := r.t.TempDir()
	r.must(p.Start(append(flags, "--dir", dir, "--id", fmt.Sprint(p.ID))...))
	r.restart()
	p.Kill()
}

// startAndAsk reports whether the node takes its disk for current.
func (r *rig) startAndAsk(p *dev.Process) (current bool) {
	r.t.Helper()
	r.must(p.Start())
	devtest.Eventually(r.t, func() error {
		if !strings.Contains(p.Output(), "node opened") {
			return fmt.Errorf("%s has not opened: %s", p.Name, p.Output())
		}
		return nil
	})
	return strings.Contains(p.Output(), "disk_known_current=true")
}

// awaitTicket returns a member's ticket, once a node's map has another than the given one.
func (r *rig) awaitTicket(at *dev.Process, id wire.NodeID, other uint64) (ticket uint64) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		c, err := client.Dial(r.t.Context(), client.Options{Nodes: []string{at.Address}})
		if err != nil {
			return err
		}
		defer c.Close()
		member := (&wire.Map{Members: c.Members()}).Member(id)
		if member == nil || member.Ticket == other {
			return fmt.Errorf("%s knows node %d as %+v", at.Name, id, member)
		}
		ticket = member.Ticket
		return nil
	})
	return ticket
}

func TestWitnessOfAFormerDirectoryIsVoid(t *testing.T) {
	r := newRig(t)
	p := r.Nodes[2]
	if r.runElsewhere(p); r.startAndAsk(p) {
		t.Fatal("the witness vouches for a directory that the node had left")
	}
	r.restart()
	if p.Kill(); !r.startAndAsk(p) {
		t.Fatal("the witness does not vouch for the directory that the node has returned to")
	}
}

func TestWitnessOfAFormerMachineIsVoid(t *testing.T) {
	r := newRig(t)
	p := r.join()
	founders := r.Nodes[:3]
	first := r.awaitTicket(founders[0], p.ID, 0)
	r.runElsewhere(p, "--witness-dir", t.TempDir())
	for _, founder := range founders {
		r.awaitTicket(founder, p.ID, first)
	}

	// It starts before it can know, and must then not take its id back.
	for _, founder := range founders {
		r.must(founder.Pause())
	}
	r.startAndAsk(p)
	for _, founder := range founders {
		r.must(founder.Resume())
	}
	r.awaitFailure(p, "has since run from another directory")

	// With a slow cluster it may stop in the same way again.
	devtest.Eventually(t, func() error {
		if p.Kill(); r.startAndAsk(p) {
			return fmt.Errorf("the witness vouches for a machine that %s had left", p.Name)
		}
		return nil
	})
	r.restart()
}
