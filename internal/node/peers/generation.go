package peers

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
// all of them, whatever the clocks say. A move's newcomer needs only a majority's, and one of five
// voters all but one's, so some member may never meet it, or be met by it. Therefore mail also passes
// on all that its sender has learned of other nodes, and no roster arrives ahead of its members' generations.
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

func (g *generations) learn(id wire.NodeID, latest wire.Generation) {
	g.latest[id], g.learned = latest, append(g.learned, id)
}

// rankAbove goes by the clock, so that an empty store is seldom refused at first.
func (o *Office) rankAbove(known wire.Generation) uint64 {
	return max(known.Rank+1, uint64(max(o.host.Wall(), 0)))
}

func (o *Office) beginGeneration(rank uint64) error {
	return o.saveGeneration(o.cfg.ID, wire.Generation{Rank: rank, Nonce: uint64(o.cfg.Random.Uint32() | 1)})
}

func (o *Office) saveGeneration(id wire.NodeID, latest wire.Generation) error {
	g := &o.generations
	g.learn(id, latest)
	g.unsynced++
	return o.node.Save(layout.Generation(id), codec.Append(nil, &latest), func() { g.unsynced-- })
}

// supersede takes a peer's new generation.
func (o *Office) supersede(id wire.NodeID, latest wire.Generation, now time.Duration) {
	o.node.Discount(id, now)
	o.node.Stop(o.saveGeneration(id, latest))
}

// renewLetterhead comes before each letter.
func (o *Office) renewLetterhead(to wire.NodeID, p *peer) {
	if basis := [3]uint64{uint64(len(o.generations.learned)), p.news.told, p.news.heard}; basis != p.news.letterhead {
		p.news.letterhead = basis
		p.SetLetterhead(o.letterhead(to))
	}
}

func (o *Office) letterhead(to wire.NodeID) wire.Letter {
	g, exchange := &o.generations, o.peer(to).news
	head := &wire.Generations{From: g.latest[o.cfg.ID], To: g.latest[to], Learned: uint64(len(g.learned)), Heard: exchange.heard}
	for _, id := range g.learned[exchange.told:] {
		if id != o.cfg.ID && id != to {
			head.News = append(head.News, wire.NodeGeneration{Node: id, Generation: g.latest[id]})
		}
	}
	return wire.Letter{Topic: wire.GenerationTopic, Body: codec.Append(nil, head)}
}

// followNews begins anew with each process of a peer, since a crash may have taken back what the last was told.
func (o *Office) followNews(mail *wire.Mail) {
	exchange := &o.peer(mail.From).news
	if exchange.incarnation != mail.FromIncarnation {
		*exchange = newsExchange{incarnation: mail.FromIncarnation}
	}
}

// checkGenerations takes the beginning of a peer's mail, and reports whether the rest counts.
func (o *Office) checkGenerations(from wire.NodeID, letterhead wire.Letter, now time.Duration) bool {
	g, exchange := &o.generations, &o.peer(from).news
	var head wire.Generations
	if codec.Decode(letterhead.Body, &head) != nil || head.Heard > uint64(len(g.learned)) {
		return false
	}
	for _, news := range head.News {
		if news.Rank > g.latest[news.Node].Rank {
			o.supersede(news.Node, news.Generation, now)
		}
	}
	exchange.told, exchange.heard = max(exchange.told, head.Heard), max(exchange.heard, head.Learned)

	if head.To.Supersedes(g.latest[o.cfg.ID]) {
		o.cfg.Logger.Warn("this node's id has run on another store since this one; its replicas rejoin")
		o.node.Stop(o.rejoinAbove(head.To, now))
	}
	switch known := g.latest[from]; {
	case known.Supersedes(head.From):
		o.Send(from, o.letterhead(from))
		return false
	case known != head.From:
		o.supersede(from, head.From, now)
	}
	o.node.Stop(o.noteMeeting(from, head.From))
	return true
}

// OpenGenerations loads them, and begins one of this node's unless its disk is current.
func (o *Office) OpenGenerations(r kv.Reader, diskCurrent bool) error {
	g := &o.generations
	g.latest = map[wire.NodeID]wire.Generation{}
	for key, value := range r.Scan(layout.Generations()) {
		var known wire.Generation
		if err := codec.Decode(value, &known); err != nil {
			return err
		}
		g.learn(layout.NodeIn(key), known)
	}
	if diskCurrent {
		return nil
	}
	return o.beginGeneration(o.rankAbove(g.latest[o.cfg.ID]))
}

// Rejoin has the node's replicas rejoin, as a new generation.
func (o *Office) Rejoin(now time.Duration) error {
	return o.rejoinAbove(o.generations.latest[o.cfg.ID], now)
}

func (o *Office) rejoinAbove(latest wire.Generation, now time.Duration) error {
	// Commits become durable in order, so no crash leaves the new generation without the rest.
	return cmp.Or(o.node.Rejoin(now), o.beginGeneration(o.rankAbove(latest)))
}
