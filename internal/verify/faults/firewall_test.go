//go:build faults

package faults_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// cutOff drops what this process sends to a node on new connections, whose sockets
// are told from the nodes' own by their group.
func (c *cluster) cutOff(node *dev.Process) (mend func()) {
	const group = 1
	_, port, _ := net.SplitHostPort(node.Address)
	c.run("nft", fmt.Sprintf("table inet cut { chain out { type filter hook output priority 0; meta skgid %d tcp dport %s drop; }; }", group, port))
	if err := syscall.Setegid(group); err != nil {
		c.Fatal(err)
	}
	return func() { c.run("nft", "delete table inet cut") }
}

// controlGroup returns the state of its leader's replica.
func (c *cluster) controlGroup() (leading wire.GroupState) {
	devtest.Eventually(c.T, func() error {
		for _, node := range c.Nodes {
			if state, err := c.AsNode().Node(c.Context(), node.Address); err == nil && state.Groups[0].Serving {
				leading = state.Groups[0]
				return nil
			}
		}
		return errors.New("the control group has no leader")
	})
	return leading
}

// mostAreServed reports whether a new process comes to read most owners' memories.
func (c *cluster) mostAreServed() bool {
	const owners = 100
	ctx, cancel := context.WithTimeout(c.Context(), 20*time.Second)
	defer cancel()
	memories := c.dial()
	defer memories.Close()
	var served atomic.Int64
	var readers sync.WaitGroup
	for i := range owners {
		readers.Go(func() {
			for host.Sleep(ctx, 100*time.Millisecond) == nil {
				if _, err := memories.Get(ctx, client.GetRequest{Owner: fmt.Sprint("user", i), Key: "k"}); err == nil {
					served.Add(1)
					return
				}
			}
		})
	}
	readers.Wait()
	return served.Load() > owners/2
}

// The node leads the control group, and a fifth of the shards. The nodes all reach each other.
func TestOneUnreachableNodeCostsOnlyItsOwnShards(t *testing.T) {
	c := newCluster(t)
	c.start(dev.Config{Nodes: 5, Shards: 20})
	for range 10 { // a try counts only if no election has spared the caller
		before := c.controlGroup()
		mend := c.cutOff(c.Nodes[before.Leader-1])
		served := c.mostAreServed()
		if mend(); c.controlGroup().Term != before.Term {
			continue
		}
		if !served {
			t.Errorf("without a way to node %d, most owners are not served", before.Leader)
		}
		return
	}
	t.Error("the control group keeps no leader")
}

func TestAdminCallsGoRoundAnUnreachableLeader(t *testing.T) {
	c := newCluster(t)
	c.Cluster = devtest.Start(t, dev.Config{Secure: true})
	defer c.cutOff(c.Nodes[c.controlGroup().Leader-1])()
	admin := devtest.Dial(t, c.Cluster, c.AsNode())
	if _, err := admin.RaiseFloor(c.Context(), client.AppFleet, 2, true); err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		status, err := admin.Status(c.Context())
		if err == nil && status.Floors.App != 2 {
			err = fmt.Errorf("the floor is %d", status.Floors.App)
		}
		return err
	})
}
