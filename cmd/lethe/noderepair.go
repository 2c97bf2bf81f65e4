package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// The commands in this file talk to nodes directly, since they are needed when
// gateways and the control group may be down.

const nodeAnswerLimit = 3 * time.Second

// A nodeAnswer is a node's state, or why it gave none.
type nodeAnswer struct {
	ID      wire.NodeID       `json:"id"`
	Address string            `json:"address"`
	State   *client.NodeState `json:"state,omitempty"`
	Error   string            `json:"error,omitempty"`
}

// askEach asks all the nodes at once.
func askEach(ctx context.Context, nodes peers, ask func(ctx context.Context, address string) (*client.NodeState, error)) []nodeAnswer {
	answers := make([]nodeAnswer, len(nodes))
	var asking sync.WaitGroup
	for i, m := range nodes {
		asking.Go(func() {
			ctx, cancel := transport.WithTimeoutAfterLookup(ctx, nodeAnswerLimit, m.Address)
			defer cancel()
			a := nodeAnswer{ID: m.ID, Address: m.Address}
			switch state, err := ask(ctx, m.Address); {
			case err != nil:
				a.Error = err.Error()
			case state.Node != m.ID:
				a.Error = fmt.Sprintf("node %d answers at that address; correct --peers", state.Node)
			default:
				a.State = state
			}
			answers[i] = a
		})
	}
	asking.Wait()
	return answers
}

type peersFlags struct {
	Peers    peers  `env:"LETHE_PEERS" placeholder:"ID=HOST:PORT[@ZONE],..." help:"Some nodes, such as the founders. The rest are found from them."`
	Endpoint string `env:"LETHE_ENDPOINT" default:"http://127.0.0.1:7400" placeholder:"URL" help:"Without --peers, a gateway to find the nodes by (default: ${default})."`

	mustAgree bool          // the environment has given both
	gone      []wire.NodeID // are not worth waiting for
}

func (s *NodeStatusCmd) compareWays()  { s.Cluster.mustAgree = true }
func (d *DeclareLostCmd) compareWays() { d.Cluster.mustAgree = true }
func (a *AcceptTimeCmd) compareWays()  { a.Cluster.mustAgree = true }

var errUnconfirmed = errors.New("the environment names both nodes and a gateway, which does not confirm that they are of one cluster")

// find returns all the nodes, also with errUnconfirmed.
func (f peersFlags) find(ctx context.Context, as client.Options) (peers, error) {
	viaGateway := as
	viaGateway.Endpoint = f.Endpoint
	if len(f.Peers) == 0 {
		c, err := client.Dial(ctx, viaGateway)
		if err != nil {
			return nil, fmt.Errorf("%w\nTo do without a gateway, name some nodes with --peers", err)
		}
		defer c.Close()
		nodes, _, err := everyone(ctx, as, f.withoutGone(c.Members()), c.ClusterID())
		return nodes, err
	}
	nodes, cluster, err := everyone(ctx, as, f.withoutGone(f.Peers), "")
	if err != nil || !f.mustAgree {
		return nodes, err
	}
	const way = `give --peers "$LETHE_PEERS" or --endpoint "$LETHE_ENDPOINT" on the command line`
	ctx, cancel := context.WithTimeout(ctx, nodeAnswerLimit)
	defer cancel()
	c, err := client.Dial(ctx, viaGateway)
	if err == nil {
		defer c.Close()
	}
	if err != nil || cluster == "" {
		return nodes, fmt.Errorf("%w; %s", errUnconfirmed, way)
	}
	if c.ClusterID() != cluster {
		return nil, fmt.Errorf("the environment names nodes of cluster %s, and a gateway of cluster %s; %s", cluster, c.ClusterID(), way)
	}
	return nodes, nil
}

func (f peersFlags) withoutGone(nodes peers) peers {
	return slices.DeleteFunc(slices.Clone(nodes), func(m wire.Member) bool { return slices.Contains(f.gone, m.ID) })
}

// everyone adds to some nodes the members that any of them knows, but none that was removed.
// They must be of one cluster, and of the given one, if any. It returns that one's id.
func everyone(ctx context.Context, as client.Options, some peers, cluster string) (peers, string, error) {
	known := &wire.Map{}
	answers := askEach(ctx, some, as.NodeWithMap)
	for _, a := range answers {
		if a.State == nil || a.State.Map == nil || a.State.Map.Version == 0 {
			continue
		}
		if cluster = cmp.Or(cluster, a.State.Map.ID()); cluster != a.State.Map.ID() {
			return nil, "", fmt.Errorf("the node at %s is of another cluster, %s, than the rest, %s; correct --peers, or stop that node", a.Address, a.State.Map.ID(), cluster)
		}
		if a.State.Map.Version > known.Version {
			known = a.State.Map
		}
	}
	all := peers(slices.Clone(known.Members))
	for n, given := range some {
		if i := slices.IndexFunc(all, func(m wire.Member) bool { return m.ID == given.ID }); i < 0 {
			all = append(all, given)
		} else if all[i].Ticket == 0 || answers[n].State != nil { // without the control group, the map misses a move
			all[i].Address = given.Address
		}
	}
	return slices.DeleteFunc(all, func(m wire.Member) bool { return m.Lost && m.Draining }), cluster, nil
}

func (a nodeAnswer) String() string {
	line := fmt.Sprintf("node %d at %s: ", a.ID, a.Address)
	if a.State == nil {
		return line + a.Error
	}
	var leading, rejoining int
	var awaited []wire.NodeID
	for _, g := range a.State.Groups {
		if g.Serving {
			leading++
		}
		if g.Rejoining {
			rejoining, awaited = rejoining+1, append(awaited, g.WaitsFor...)
		}
	}
	line += fmt.Sprintf("leads %d of its %d groups", leading, len(a.State.Groups))
	if rejoining > 0 {
		slices.Sort(awaited)
		line += fmt.Sprintf("; is rejoining %d and waits for nodes %v", rejoining, slices.Compact(awaited))
	}
	if !a.State.Clock {
		line += "; " + cmp.Or(a.State.ClockFault, "has no majority that agrees on the time")
	}
	if len(a.State.Lost) > 0 {
		line += fmt.Sprintf("; knows nodes %v as lost", a.State.Lost)
	}
	if len(a.State.Unfinished) > 0 {
		line += fmt.Sprintf("; has an unfinished `declare-lost` of nodes %v, which a repeat finishes or withdraws", a.State.Unfinished)
	}
	return line
}

// printAnswers fails if some node gave no state.
func printAnswers(answers []nodeAnswer, asJSON bool) (err error) {
	for _, a := range answers {
		if !asJSON {
			fmt.Println(a)
		}
		if a.State == nil {
			err = errors.New("not every node answered")
		}
	}
	if asJSON {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(answers), err)
	}
	return err
}

// NodeStatusCmd is `lethe node status`.
type NodeStatusCmd struct {
	AccessFlags
	Cluster peersFlags `embed:""`
	JSON    bool       `help:"Print each replica's state as JSON."`
}

// Run prints a line for each node.
func (s *NodeStatusCmd) Run(ctx context.Context) error {
	as := s.options(client.Options{})
	nodes, err := s.Cluster.find(ctx, as)
	if errors.Is(err, errUnconfirmed) { // it changes nothing, and is needed most when gateways are down
		fmt.Fprintln(os.Stderr, "lethe:", err)
	} else if err != nil {
		return err
	}
	return printAnswers(askEach(ctx, nodes, as.Node), s.JSON)
}

// DeclareLostCmd is `lethe node declare-lost`.
type DeclareLostCmd struct {
	AccessFlags
	ID      wire.NodeID `arg:"" help:"The node that is gone."`
	Cluster peersFlags  `embed:""`
	Yes     bool        `help:"Accept the risk."`
	JSON    bool        `help:"Print the surviving nodes' states as JSON."`
}

const declareLostRisk = `A node that restarts after a reboot waits for every other replica, because its disk may be an old copy. ` +
	`Declaring a node lost ends that wait, and bars the lost node for ever.

You vouch that the remaining disks are current: none was restored from a copy, replaced or discarded. ` +
	`If one was, acknowledged writes can be lost and erased records can come back. If the node can be started again, start it instead.`

// Help explains the risk.
func (DeclareLostCmd) Help() string { return declareLostRisk }

// Run is safe to repeat.
func (d *DeclareLostCmd) Run(ctx context.Context) error {
	as := d.options(client.Options{})
	nodes, err := d.Cluster.find(ctx, as)
	if err != nil {
		return err
	}
	declaration, err := as.SurveyLoss(ctx, nodes, d.ID)
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	if !d.Yes {
		return fmt.Errorf("nothing was changed.\n\n%s\n\nTo declare node %d lost, repeat this command with --yes", declareLostRisk, d.ID)
	}
	answers, err := declaration.Carry()
	var survivors []nodeAnswer
	for _, a := range answers {
		survivor := nodeAnswer{ID: a.Node.ID, Address: a.Node.Address, State: a.Reply}
		if a.Err != nil {
			survivor.Error = a.Err.Error()
		}
		survivors = append(survivors, survivor)
	}
	if survivors == nil {
		return err
	}
	return cmp.Or(err, printAnswers(survivors, d.JSON))
}

// NodeDiscardCmd is `lethe node discard`. It is not a flag of `lethe node`, where
// it could stay in a service's command line and wipe the disk at every start.
type NodeDiscardCmd struct {
	Dir string `required:"" help:"The node's data directory."`
	// Rebuilds a node whose damage it cannot see; the gain was not measured. It is off because a sound store may be a shard's last
	// good copy (journal/disk-failures.md). Turn it on for one node at a time, while all others are well.
	Force bool `help:"Discard a store in which the node found no damage."`
}

// Help gives the condition under which no data is lost.
func (NodeDiscardCmd) Help() string {
	return "Do this to one node at a time, and only while the others are up. In a cluster of one node it deletes the only copy."
}

// Run deletes the store.
func (d *NodeDiscardCmd) Run() error {
	if err := server.Discard(d.Dir, d.Force); err != nil {
		return err
	}
	fmt.Println("Discarded. Start the node as before, and it rebuilds from its peers. If no other node of its --peers is left, add --join and --listen.")
	return nil
}
