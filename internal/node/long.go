package node

import (
	"iter"
	"time"

	"github.com/lanternway/lethe/internal/kv"
)

// A read has one of three lengths, and its length is found out by running it. A
// short one runs where it arrives, unless it must wait for the disk. The others
// run in lanes, which leave a core free for the short ones and the loop. Huge ones
// have lanes of their own, so that a search of a million rows is never in the way
// of one of a thousand.
type length uint8

const (
	short length = iota
	long
	huge
)

// A read is huge once it has passed both of these. Time alone would not tell it
// from a small one on a busy machine.
const (
	hugeKeys = 8 << 10
	hugeTime = 20 * time.Millisecond
)

func (n *Node) openLanes() {
	// A small node on a large machine has memory for the replies of fewer lanes.
	cores := min(n.cfg.Cores, max(int(n.cached.Limit/(3*usualReplyBytes)), 4))
	n.lanes[short] = newLanes(n.host, diskLanes, diskPatience)
	n.lanes[long] = newLanes(n.host, cores-1-cores/4, 250*time.Millisecond)
	n.lanes[huge] = newLanes(n.host, cores/4, 10*time.Second)
}

// backedUp reports whether a request's reads would wait too long for a lane.
func (n *Node) backedUp(req *request, now time.Duration) bool {
	return req.length != short && n.lanes[req.length].backedUp(req.Owner, now)
}

// offLoop runs a request's reads: long ones when it is their turn, and with a pace.
func (n *Node) offLoop(req *request, f func(*pace)) {
	if req.length == short {
		n.host.Go(func() { f(nil) })
		return
	}
	lanes := n.lanes[req.length]
	lanes.add(req.Owner, n.host.Elapsed(), func(in *line) {
		p := &pace{node: n, lanes: lanes, line: in, began: n.host.Elapsed()}
		f(p)
		p.lanes.leave(p.line, n.host.Elapsed())
	})
}

// A pace is the reader of a read in a lane. When the read proves huge it changes
// lanes. If none is free it has overrun: it cuts the scans short, and nothing that
// it returned may be used.
type pace struct {
	kv.Reader
	node    *Node
	lanes   *lanes
	line    *line
	began   time.Duration
	keys    int
	overrun bool
}

// Scan implements kv.Reader.
func (p *pace) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range p.Reader.Scan(span) {
			if p.keys++; p.keys >= hugeKeys && p.keys%256 == 0 {
				p.review()
			}
			if p.overrun || !yield(key, value) {
				return
			}
		}
	}
}

func (p *pace) review() {
	wide := p.node.lanes[huge]
	if p.lanes == wide {
		return
	}
	now := p.node.host.Elapsed()
	if now-p.began < hugeTime {
		return
	}
	if in := wide.enter(p.line.owner); in == nil {
		p.overrun = true
	} else {
		p.lanes.leave(p.line, now)
		p.lanes, p.line = wide, in
	}
}
