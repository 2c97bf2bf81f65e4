package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// Two of a shard's three nodes are down. Two other nodes have no replica of it,
// and so no reason of their own to object to anything.
func TestRefusedDeclareLostChangesNothing(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: devtest.Start(t, dev.Config{Nodes: 5, Shards: 1}), t: t}
	c, ctx := devtest.Dial(t, r.Cluster, client.Options{}), devtest.Context(t)
	_, err := c.Put(ctx, client.PutRequest{Owner: "ana", Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}})
	r.must(err)
	status, err := c.Status(ctx)
	r.must(err)
	replicas := status.Shards[0].Replicas
	first, second := r.Nodes[replicas[1]-1], r.Nodes[replicas[2]-1]
	first.Kill()
	second.Kill()

	pool := transport.NewPool()
	defer pool.Close()
	// As the command of store version 2 would, which could pass by another declaration.
	declareAlone := func(p, lost *dev.Process) []wire.NodeID {
		answered := make(chan error, 1)
		pool.Call(p.Address, wire.JSONFrame(wire.NodeFrame, wire.NodeCall{DeclareLost: lost.ID}), func(_ []byte, err error) { answered <- err })
		r.must(<-answered)
		state, err := p.State(ctx)
		r.must(err)
		return state.Lost
	}
	if lost := declareAlone(r.Nodes[replicas[0]-1], second); len(lost) > 0 {
		t.Fatalf("a node bars %v, though the others have not agreed", lost)
	}

	declare := func(p *dev.Process) string {
		return fmt.Sprint("node declare-lost ", p.ID, " --yes --peers ", r.Peers())
	}
	r.lethe(declare(first), false, "outcome_unknown", fmt.Sprintf("nodes [%d] may not", second.ID))
	r.lethe(declare(second), false, "conflict", "majority", "Nothing was changed")
	for _, p := range r.Nodes {
		if p == first || p == second {
			continue
		}
		if lost := declareAlone(p, second); !slices.Equal(lost, []wire.NodeID{first.ID}) {
			t.Fatalf("%s takes %v for lost", p.Name, lost)
		}
	}

	r.must(second.Start())
	devtest.Eventually(t, func() error { // a write needs that node, where a read might rest on a lease
		_, err := c.Put(ctx, client.PutRequest{Owner: "ana", Key: "later", Value: []byte("2"), Lifetime: client.Lifetime{UntilErased: true}})
		return err
	})
	got, err := c.Get(ctx, client.GetRequest{Owner: "ana", Key: "k"})
	if r.must(err); got.Memory == nil {
		t.Fatal("the record is gone")
	}
	r.lethe(declare(first), true, fmt.Sprintf("knows nodes [%d] as lost", first.ID))
	_, err = client.Options{}.DeclareLost(ctx, second.Address, first.ID)
	r.must(err)
}

// Only the control group could put the new addresses in the map, and it waits for the dead node.
func TestDeclareLostReachesNodesThatHaveMoved(t *testing.T) {
	t.Parallel()
	r := &rig{Cluster: devtest.Start(t, dev.Config{Shards: 1}), t: t}
	peers, ctx := r.Peers(), devtest.Context(t)
	for range 2 {
		_, err := r.Join(ctx)
		r.must(err)
	}
	devtest.Eventually(t, func() error {
		for _, p := range r.Nodes {
			state, err := client.Options{}.NodeWithMap(ctx, p.Address)
			if err != nil || state.Map == nil || len(state.Map.Control) < 5 {
				return errors.Join(err, fmt.Errorf("%s knows of no five voters", p.Name))
			}
		}
		return nil
	})
	r.killAll()
	for _, p := range r.Nodes {
		r.must(p.ForgetWitness())
	}
	r.must(errors.Join(r.Nodes[0].Start(), r.Nodes[1].Start()))
	for _, p := range r.Nodes[3:] {
		spare, err := r.Spare(p.ID)
		r.must(err)
		p.Address, peers = spare.Address, fmt.Sprint(peers, ",", p.ID, "=", spare.Address)
		r.must(p.Start("--listen", p.Address))
	}
	for _, p := range slices.Concat(r.Nodes[:2], r.Nodes[3:]) {
		devtest.Eventually(t, func() error {
			_, err := p.State(ctx)
			return err
		})
	}
	r.lethe("node declare-lost 3 --yes --peers "+peers, true, "knows nodes [3] as lost")
}
