// Package transfer copies a group's state to a replica that is too far behind for the log.
//
//  1. The leader repeats an Offer, which holds nothing open.
//  2. When it has room, the replica's Receiver fetches blocks from that node's Sender. They go over
//     a connection of their own, and from disk to disk without a turn of either node's loop.
//  3. Meanwhile it tells all members, so that each keeps the entries that follow the copy.
//  4. Whoever leads when the copy is whole sends an Approval, and the replica switches to it.
//
// A state that was applied is right in every term. So a Sender goes on after its node has
// ceased to lead.
package transfer

import "time"

// A Host is the world of a Sender or a Receiver. Its methods are safe for concurrent use.
type Host interface {
	Elapsed() time.Duration
	// Go runs f off the loop, and Post on it.
	Go(f func())
	Post(f func(now time.Duration))
	// Fail stops the node, unless the error is nil. Only the loop calls it.
	Fail(err error)
}

const (
	// RepeatEvery is the pause between offers, and between the reports of a copy.
	RepeatEvery = 500 * time.Millisecond
	// A Receiver gives up a copy that has stood still for patience. A Sender waits twice as long.
	patience = 5 * time.Second
	// A copy whose Sender seems dead gives way sooner to a new leader's, if the group has no majority without it.
	urgentPatience = time.Second
	// A Fetch that has had no answer for this long is made again.
	askAgainAfter = 2 * time.Second
)

// blockBytes returns the size of a node's largest block. With its last piece, one as a rule stays
// within the 1 MiB that a connection reads without copying it again.
func blockBytes(cacheBytes int64) int { return int(min(max(cacheBytes/128, 2<<10), 896<<10)) }
