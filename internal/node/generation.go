package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A witness shows that a directory has not gone back, but not that its node has never run
// from another. Only the peers can know that. So a node syncs each peer's latest
// generation before it lets that peer rejoin, and all mail names those of both its ends.
// The mail of a superseded store is refused. The first that it gets has it rejoin, as a
// generation of a higher rank, before it reads anything that was meant for the other.
//
// A rejoin needs every member's answer, so a store that has replaced another outranks it at
// all of them, whatever the clocks say. A move's newcomer needs only a majority's, so some
// member may never meet it, or be met by it. Therefore mail also passes on all that its sender
// has learned of other nodes, and no roster arrives ahead of its members' generations.
//
// Binaries before store version 4 kept no generations, so below the window every start begins one.

type generations struct {
	latest      map[wire.NodeID]wire.Generation // this node's too
	learned     []wire.NodeID                   // whose they were, in the order in which this process learned them
	unsynced    int                             // while there are any, no peer may rejoin
	rejoinedFor []uint64                        // see believe.go
}

// A newsExchange is how far this process and one of a peer's have told each other what they have learned.
type newsExchange struct {
	incarnation uint64
	told, heard uint64    // counts, of this node's and of the peer's
	letterhead  [3]uint64 // what the current one was made from
}

func (n *Node) openGenerations() error {
	g := &n.generations
	g.latest = map[wire.NodeID]wire.Generation{}
	err := n.read(func(r kv.Reader) error {
		for key, value := range r.Scan(layout.Generations()) {
			var known wire.Generation
			if err := codec.Decode(value, &known); err != nil {
				return err
			}
			g.learn(layout.NodeIn(key), known)
		}
		return nil
	})
	if err == nil && !n.syncer.DiskCurrent {
		return n.beginGeneration(n.rankAbove(g.latest[n.cfg.ID]))
	}
	return err
}

func (g *generations) learn(id wire.NodeID, latest wire.Generation) {
	g.latest[id], g.learned = latest, append(g.learned, id)
}

// rankAbove goes by the clock, so that an empty store is seldom refused at first.
func (n *Node) rankAbove(known wire.Generation) uint64 {
	return max(known.Rank+1, uint64(max(n.host.Wall(), 0)))
}

func (n *Node) beginGeneration(rank uint64) error {
	return n.saveGeneration(n.cfg.ID, wire.Generation{Rank: rank, Nonce: uint64(n.random.Uint32() | 1)})
}

func (n *Node) saveGeneration(id wire.NodeID, latest wire.Generation) error {
	g := &n.generations
	g.learn(id, latest)
	g.unsynced++
	n.syncer.AfterSync(true, func() { g.unsynced-- })
	return n.save(layout.Generation(id), codec.Append(nil, &latest))
}

// renewLetterhead comes before each letter.
func (n *Node) renewLetterhead(to wire.NodeID, p *peer) {
	if basis := [3]uint64{uint64(len(n.generations.learned)), p.news.told, p.news.heard}; basis != p.news.letterhead {
		p.news.letterhead = basis
		p.SetLetterhead(n.letterhead(to))
	}
}

func (n *Node) letterhead(to wire.NodeID) wire.Letter {
	g, exchange := &n.generations, n.peer(to).news
	head := &wire.Generations{From: g.latest[n.cfg.ID], To: g.latest[to], Learned: uint64(len(g.learned)), Heard: exchange.heard}
	for _, id := range g.learned[exchange.told:] {
		if id != n.cfg.ID && id != to {
			head.News = append(head.News, wire.NodeGeneration{Node: id, Generation: g.latest[id]})
		}
	}
	return wire.Letter{Topic: wire.GenerationTopic, Body: codec.Append(nil, head)}
}

// followNews begins anew with each process of a peer, since a crash may have taken back what the last was told.
func (n *Node) followNews(mail *wire.Mail) {
	exchange := &n.peer(mail.From).news
	if exchange.incarnation != mail.FromIncarnation {
		*exchange = newsExchange{incarnation: mail.FromIncarnation}
	}
}

// checkGenerations takes the beginning of a peer's mail, and reports whether the rest counts.
func (n *Node) checkGenerations(from wire.NodeID, letterhead wire.Letter, now time.Duration) bool {
	g, exchange := &n.generations, &n.peer(from).news
	var head wire.Generations
	if codec.Decode(letterhead.Body, &head) != nil || head.Heard > uint64(len(g.learned)) {
		return false
	}
	for _, news := range head.News {
		if news.Rank > g.latest[news.Node].Rank {
			n.stop(n.saveGeneration(news.Node, news.Generation))
		}
	}
	exchange.told, exchange.heard = max(exchange.told, head.Heard), max(exchange.heard, head.Learned)

	if head.To.Supersedes(g.latest[n.cfg.ID]) {
		n.cfg.Logger.Warn("this node's id has run on another store since this one; its replicas rejoin")
		n.stop(n.rejoinAbove(head.To, now))
	}
	switch known := g.latest[from]; {
	case known.Supersedes(head.From):
		n.sendLetter(from, n.letterhead(from))
		return false
	case known != head.From:
		n.stop(n.saveGeneration(from, head.From))
	}
	n.stop(n.noteMeeting(from, head.From))
	return true
}

func (n *Node) rejoinAbove(latest wire.Generation, now time.Duration) (err error) {
	n.held = false
	for _, g := range n.groups {
		g.stopSending()
		g.touch()
		err = cmp.Or(err, g.replica.Rejoin(now))
	}
	// Commits become durable in order, so no crash leaves the new generation without the rest.
	return cmp.Or(err, n.forgetUnserved(), n.beginGeneration(n.rankAbove(latest)))
}
