package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// misdeclare declares a node lost while it answers, and again while too many are
// down. Both must be refused, and leave no trace on any node.
func (b *blow) misdeclare(ctx context.Context) (string, error) {
	if len(b.cluster.Nodes) < 3 {
		return "there are too few nodes to try", nil
	}
	if _, err := b.admin.DeclareLost(ctx, b.node.Address, b.node.ID); !errors.Is(err, client.ErrConflict) {
		return "", fmt.Errorf("declare-lost of a node that answers got: %w", err)
	}
	down := slices.DeleteFunc(slices.Clone(b.cluster.Nodes), func(p *dev.Process) bool { return p == b.node })
	if err := kill(down...); err != nil {
		return "", err
	}
	_, refusal := b.admin.DeclareLost(ctx, b.node.Address, down[0].ID)
	if !errors.Is(refusal, client.ErrUnavailable) {
		return "", fmt.Errorf("declare-lost with only %s up got: %w", b.node.Name, refusal)
	}
	if err := start(down...); err != nil {
		return "", err
	}
	var states []*client.NodeState
	if err := await(ctx, "every node to answer", func() (err error) {
		states, err = b.survey(ctx)
		return err
	}); err != nil {
		return "", err
	}
	if i := slices.IndexFunc(states, func(s *client.NodeState) bool { return len(s.Lost) > 0 }); i >= 0 {
		return "", fmt.Errorf("node %d takes %v for lost, after: %w", states[i].Node, states[i].Lost, refusal)
	}
	return "declare-lost was refused twice, and " + down[0].Name + " came back", nil
}

// floodControl sends each node renewals with names of a megabyte. An operator's split
// is cut off meanwhile, and must then be resumed.
func (b *blow) floodControl(ctx context.Context) (string, error) {
	const renewals = 40
	nameBytes := 1_000_000
	if b.OldBinary != "" {
		nameBytes = 1000 // the real size stops the control group of store version 2
	}
	var cluster uint64
	if err := await(ctx, "the map", func() error {
		state, err := client.Options{}.NodeWithMap(ctx, b.addresses[b.rng.IntN(len(b.addresses))])
		if err == nil && state.Map == nil {
			return errors.New("the node has none")
		} else if err == nil {
			cluster = state.Map.Cluster()
		}
		return err
	}); err != nil {
		return "", err
	}
	frame := wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: cluster, Verb: wire.RenewLease, Lease: &wire.LeaseRequest{Process: "NAME"}})
	frame = bytes.Replace(frame, []byte("NAME"), bytes.Repeat([]byte("<"), nameBytes), 1) // unescaped, it is a sixth of the size

	pool := transport.NewPool()
	var calls sync.WaitGroup
	defer calls.Wait()
	defer pool.Close()
	for _, address := range slices.Repeat(b.addresses, renewals) {
		calls.Add(1)
		pool.Call(address, frame, func([]byte, error) { calls.Done() })
	}

	at := b.rng.Uint32()
	hurried, cancel := context.WithTimeout(ctx, upTo(b.rng, 100*time.Microsecond, 5*time.Millisecond))
	defer cancel()
	interrupted := b.admin.SplitShard(hurried, at)
	if err := await(ctx, fmt.Sprintf("a split to be resumed, after %v", interrupted), func() error { return b.admin.SplitShard(ctx, at) }); err != nil {
		return "", err
	}
	return fmt.Sprintf("%d renewals with long names held up no command", renewals*len(b.addresses)), nil
}
