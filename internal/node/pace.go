package node

import "time"

// Copying a replica to a newcomer is never urgent enough to hold up requests, so
// all such work on a node shares one part in copyShare of its loop's time. A voter
// that has fallen behind is caught up at full speed.
const copyShare = 5

// copyStep runs one step of a snapshot: soon, or in its turn if it is for a newcomer.
func (n *Node) copyStep(paced bool, step func(now time.Duration)) {
	if !paced {
		n.loop.Post(step)
		return
	}
	var try func(now time.Duration)
	try = func(time.Duration) {
		began := n.host.Elapsed()
		if began < n.copyAt {
			n.loop.At(n.copyAt, try)
			return
		}
		step(began)
		// A step that began late lets the next begin early.
		took := n.host.Elapsed() - began
		n.copyAt = max(n.copyAt, began-TickEvery) + min(copyShare*took, resendAfter/2)
	}
	n.loop.Post(try)
}
