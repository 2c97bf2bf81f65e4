package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// A LossDeclaration is a node's loss that nothing speaks against. Its Carry declares it.
type LossDeclaration = loss.Declaration

// lossAnswerLimit is how long each step of a declaration waits for a silent node.
const lossAnswerLimit = 3 * time.Second

// DeclareLost declares that a node is gone for ever, and vouches for the disks that
// remain. It finds the other nodes from the one at the address, needs a majority of
// them, and returns that one's state. A refusal has changed nothing. After
// ErrOutcomeUnknown, repeat it.
func (c *Client) DeclareLost(ctx context.Context, address string, lost NodeID) (*NodeState, error) {
	return nodeAsker(func(ctx context.Context, address string, call wire.NodeCall) (*NodeState, error) {
		return c.link.askNode(ctx, address, call, c.key)
	}).declareLost(ctx, address, lost)
}

// DeclareLost is Client.DeclareLost without a Client. Dial needs a node that
// knows the time, and a cluster that has lost nodes may have none.
func (o Options) DeclareLost(ctx context.Context, address string, lost NodeID) (*NodeState, error) {
	return nodeAsker(o.askNode).declareLost(ctx, address, lost)
}

// SurveyLoss is the first step of DeclareLost, which changes nothing, for a caller
// that knows all the nodes. The context covers the later steps too.
func (o Options) SurveyLoss(ctx context.Context, nodes []Member, lost NodeID) (*LossDeclaration, error) {
	return loss.Survey(nodes, lost, nodeAsker(o.askNode).all(ctx))
}

type nodeAsker func(ctx context.Context, address string, call wire.NodeCall) (*NodeState, error)

func (ask nodeAsker) declareLost(ctx context.Context, address string, lost NodeID) (*NodeState, error) {
	first, err := ask(ctx, address, wire.NodeCall{Map: true, Loss: &wire.LossCall{}})
	if err != nil {
		return nil, err
	}
	if first.Node == lost {
		return nil, memory.Errorf(ErrConflict, "node %d is not lost: it is the one that answers", lost)
	}
	if first.Map == nil {
		return nil, memory.Errorf(ErrUnavailable, "the node at %s does not know the cluster's members yet; name another", address)
	}
	nodes := slices.DeleteFunc(first.Map.Members, func(m Member) bool { return m.Lost || m.ID == first.Node })
	declaration, err := loss.Survey(append(nodes, Member{ID: first.Node, Address: address}), lost, ask.all(ctx))
	if err != nil {
		return nil, err
	}
	answers, err := declaration.Carry()
	// A caller that goes through the survivors hears of each in its turn.
	if i := slices.IndexFunc(answers, func(a loss.Answer) bool { return a.Node.ID == first.Node }); i >= 0 && answers[i].Reply != nil {
		return answers[i].Reply, nil
	}
	return nil, cmp.Or[error](err, memory.Errorf(ErrOutcomeUnknown, "the node at %s is barred itself; repeat this with another", address))
}

// all asks the nodes at once.
func (ask nodeAsker) all(ctx context.Context) loss.Ask {
	return func(nodes []Member, call wire.NodeCall) []loss.Answer {
		answers := make([]loss.Answer, len(nodes))
		var asking sync.WaitGroup
		for i, node := range nodes {
			asking.Go(func() {
				ctx, cancel := transport.WithTimeoutAfterLookup(ctx, lossAnswerLimit, node.Address)
				defer cancel()
				reply, err := ask(ctx, node.Address, call)
				answers[i] = loss.Answer{Node: node, Reply: reply, Err: err}
			})
		}
		asking.Wait()
		return answers
	}
}
