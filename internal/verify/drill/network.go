package drill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// A network is a TCP relay on each link from one node to another. Clients still
// reach every node, so a leader that is cut off goes on being asked.
type network struct {
	relays  []*transport.Server
	onward  *transport.Pool
	weather atomic.Pointer[weather] // nil when it is fair
}

// weather is what happens to the messages on some links.
type weather struct {
	on           func(from, to wire.NodeID) bool
	loss, repeat float64 // shares, from 0 to 1
	delay        time.Duration
	jitter       time.Duration // a random extra, which reorders messages

	met atomic.Int64 // messages
}

// newNetwork starts the relays, and points the nodes at them.
func newNetwork(nodes []*dev.Process) (*network, error) {
	n := &network{onward: transport.NewPool()}
	for _, from := range nodes {
		for _, to := range nodes {
			if from == to {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				n.close()
				return nil, err
			}
			n.relays = append(n.relays, transport.Serve(listener, func(frame []byte, reply func([]byte)) { n.relay(from.ID, to, frame, reply) }))
			from.Argv = append(from.Argv, fmt.Sprintf("--via=%d=%s", to.ID, listener.Addr()))
		}
	}
	return n, nil
}

// relay passes on mail, or the fetch of a snapshot's block and its answer.
func (n *network) relay(from wire.NodeID, to *dev.Process, frame []byte, reply func([]byte)) {
	if len(frame) == 0 || wire.Kind(frame[0]) != wire.FetchFrame {
		n.carry(from, to.ID, func() { n.onward.Send(to.Address, frame) })
		return
	}
	var answered sync.Once
	n.carry(from, to.ID, func() {
		n.onward.Call(to.Address, frame, func(block []byte, _ error) { // no block is a failure too
			n.carry(to.ID, from, func() { answered.Do(func() { reply(block) }) })
		})
	})
}

func (n *network) carry(from, to wire.NodeID, deliver func()) {
	w := n.weather.Load()
	if w == nil || !w.on(from, to) {
		deliver()
		return
	}
	w.met.Add(1)
	if rand.Float64() >= w.loss {
		time.AfterFunc(w.delay+rand.N(w.jitter+1), deliver)
	}
	if rand.Float64() < w.repeat {
		time.AfterFunc(w.delay+rand.N(w.jitter+1), deliver)
	}
}

func (n *network) close() {
	for _, relay := range n.relays {
		relay.Close()
	}
	n.onward.Close()
}

// brave lets the weather last for the length of the blow.
func (b *blow) brave(ctx context.Context, w *weather, format string, args ...any) (string, error) {
	b.network.weather.Store(w)
	err := host.Sleep(ctx, b.length)
	b.network.weather.Store(nil)
	if err == nil && w.met.Load() == 0 {
		err = noEffect("no message came that way")
	}
	// Until the last delayed message has landed, the fault is not over.
	err = cmp.Or(err, host.Sleep(ctx, w.delay))
	return fmt.Sprintf("%s for %s (%s)", fmt.Sprintf(format, args...), seconds(b.length), count(int(w.met.Load()), "message")), err
}

// partition cuts a node off from all others, or from every second one, which
// leaves it a view of the cluster that no other node shares.
func (b *blow) partition(ctx context.Context) (string, error) {
	node, whom := b.node.ID, "all its peers"
	cut := func(wire.NodeID) bool { return true }
	if b.rng.IntN(3) == 0 {
		nodes := wire.NodeID(len(b.cluster.Nodes))
		cut, whom = func(peer wire.NodeID) bool { return (peer+nodes-node)%nodes%2 == 1 }, "half of its peers"
	}
	on := func(from, to wire.NodeID) bool { return from == node && cut(to) || to == node && cut(from) }
	return b.brave(ctx, &weather{on: on, loss: 1}, "%s was cut off from %s", b.node.Name, whom)
}

func (b *blow) toNode(_, to wire.NodeID) bool     { return to == b.node.ID }
func (b *blow) fromNode(from, _ wire.NodeID) bool { return from == b.node.ID }

func (b *blow) cutOneWay(ctx context.Context) (string, error) {
	if b.rng.IntN(2) == 0 {
		return b.brave(ctx, &weather{on: b.toNode, loss: 1}, "%s could speak but not hear", b.node.Name)
	}
	return b.brave(ctx, &weather{on: b.fromNode, loss: 1}, "%s could hear but not speak", b.node.Name)
}

func (b *blow) lag(ctx context.Context) (string, error) {
	w := &weather{on: b.toNode, delay: upTo(b.rng, 200*time.Millisecond, 3*time.Second)}
	return b.brave(ctx, w, "%s heard everything %s late", b.node.Name, seconds(w.delay))
}

func (b *blow) loseMessages(ctx context.Context) (string, error) {
	w := &weather{on: func(_, _ wire.NodeID) bool { return true }, loss: 0.05 + 0.25*b.rng.Float64(), repeat: 0.1, jitter: 50 * time.Millisecond}
	return b.brave(ctx, w, "all links lost %.0f%%, repeated and reordered", 100*w.loss)
}
