package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

// A node shares itself fairly among the calls that it has read, but not among those in its sockets.
// A queue there makes every tenant wait, and every reply lapse. So this process keeps its excess
// here, at gates whose limits follow the wait that the node reports. The time that calls take
// counts only as a last resort: a slow link, a slow disk or a queue in this very process lengthens that too.

// A kind of call has a lane of its own to each node, since it waits for its own things there.
type kind uint8

const (
	ungated kind = iota // leases, maps and admin calls
	shortRead
	write
	bulk
	lengthy // erases and long reads, which take their time at an idle node too
)

var laneNames = [...]string{shortRead: "node_reads", write: "node_writes", bulk: "node_bulk", lengthy: "node_lengthy"}

const (
	laneLimit, leastLaneLimit = 8192, 128
	nodeWaitTarget            = 15 * time.Millisecond
	tookLasts                 = 5 * time.Second // one of thousands of processes hears from a node seldom
	laneGrace                 = admit.NodeGrace
)

type lane struct {
	*admit.Gate
	steered bool
	path    *path
	heard   lately
	took    atomic.Int64 // by a call that was served then
	waited  atomic.Int64 // of that, in the node's queue
}

// lately is when something last happened. It is coarse, so that calls seldom write to it.
type lately struct{ atomic.Int64 }

func (l *lately) note(now time.Duration) (news bool) {
	if news = l.ago(now) > 10*time.Millisecond; news {
		l.Store(int64(now))
	}
	return news
}

func (l *lately) ago(now time.Duration) time.Duration { return now - time.Duration(l.Load()) }

type nodeLanes [lengthy + 1]lane

// lanes holds the *nodeLanes of each address.
type lanes struct{ sync.Map }

func (s *Session) laneTo(address string, k kind) *lane {
	found, ok := s.lanes.Load(address)
	if !ok {
		node := new(nodeLanes)
		for k := shortRead; k <= lengthy; k++ {
			node[k].steered = k != lengthy
			node[k].Gate = admit.NewGate(admit.Config{
				Now: s.host.Elapsed, Limit: laneLimit, Least: leastLaneLimit, OneOfMany: true, Target: nodeWaitTarget, Grace: laneGrace,
				MaxWaiting: 2 * maxCalls, // so that one owner's half holds all that the process has let in
			})
		}
		node[shortRead].path = new(path)
		found, _ = s.lanes.LoadOrStore(address, node)
	}
	return &found.(*nodeLanes)[k]
}

// answered takes in a reply to an attempt that was sent so long ago.
func (l *lane) answered(response *wire.Response, took, now time.Duration) {
	if response.Err == nil && l.heard.note(now) {
		l.took.Store(int64(took))
		l.waited.Store(int64(response.Waited))
	}
	switch {
	case !l.steered || !response.Timed:
	case response.Err != nil && response.Err.Code == wire.NotLeader: // it may have been held for an election
		l.Observe(response.Waited)
	default:
		if response.Err == nil {
			l.followPath(took-response.Waited, now)
		}
		l.Observe(max(response.Waited, l.path.queued(took, now)))
	}
}

// takeQueueOf keeps what has waited for one leader from reaching the next all at once. That would fill
// its link too, so that it passed the shard on before any reply had come in time.
func (l *lane) takeQueueOf(former *lane, now time.Duration) {
	l.takeWindowOf(former, now)
	if limit := max(former.Limit(), l.Held(), 1); l.steered && limit < l.Limit() {
		l.SetLimit(limit)
	}
}

// working reports whether the node is still serving calls, so that one which is overdue
// by so much most likely just waits its turn.
func (l *lane) working(overdue, now time.Duration) bool {
	took := time.Duration(l.took.Load())
	return l.steered && l.heard.ago(now) < max(patience, took) && overdue < 2*took
}

// lastTook is zero unless a reply has come lately.
func (l *lane) lastTook(now time.Duration) time.Duration {
	if l.heard.ago(now) > tookLasts {
		return 0
	}
	return time.Duration(l.took.Load())
}

// Gates sums up each kind of lane over all nodes, for metrics.
func (s *Session) Gates(yield func(string, admit.Stats) bool) {
	for k := shortRead; k <= lengthy; k++ {
		var sum admit.Stats
		for _, node := range s.lanes.Range {
			sum.Add(node.(*nodeLanes)[k].Stats())
		}
		if !yield(laneNames[k], sum) {
			return
		}
	}
}

// Bulk reports whether the call should keep out of the connection that small calls use.
func (c *Call) Bulk() bool { return c.demand.kind == bulk }

// ownerWindow is the most of a lane that the call's owner may hold, or zero for all of it. One owner's calls
// end together, with a commit, and come back as a wave that is over before any limit could follow it.
// Only a gateway's callers are strangers to each other, so only they are held to it.
func (c *Call) ownerWindow() int64 {
	if j, data := c.job.(*dataJob); data && j.relay.relayed && (c.demand.kind == shortRead || c.demand.kind == write) {
		return leastLaneLimit / 2
	}
	return 0
}

// A demand is what each attempt of a call asks of a node.
type demand struct {
	kind  kind
	class admit.Class
	cost  int64 // in small calls
}

func demandOf(ops []wire.Op) demand {
	var records, bytes int
	var writes, erases, long bool
	for i := range ops {
		op := &ops[i]
		records, bytes = records+max(op.Limit, 1), bytes+len(op.Value)+len(op.Embedding)
		writes, erases, long = writes || op.Kind.Writes() || op.Renew, erases || op.Kind.Erases(), long || scans(*op)
	}
	d := demand{shortRead, admit.Read, int64(1 + len(ops)/4 + bytes>>12)}
	switch {
	case erases:
		d.kind, d.class = lengthy, admit.Control
	case long, !writes && records > wire.ShortRecords:
		d.kind = lengthy
	case writes && (bytes > admit.BulkBytes || wire.Bulk(ops)):
		d.kind, d.class = bulk, admit.Bulk
	case writes:
		d.kind, d.class = write, admit.Write
	}
	return d
}
