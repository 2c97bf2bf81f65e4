package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// Package read serves reads. This file is what they need of the loop.

var errUnfounded = memory.Errorf(memory.Unavailable, "the shard is still starting")

// read answers a request that has no writes. Under a leader lease that takes no
// part of the loop.
func (s *shardGroup) read(req *request) {
	mayMiss := s.writes.MayMissDue(&req.Request)
	if leads, ok := s.replica.LeadsAt(req.Arrived); ok && !mayMiss {
		s.reads.Serve(&req.Request, leads)
	} else {
		s.onLoop(req, func(time.Duration) { s.serveLater(req) })
	}
}

// serveLater takes a read off the loop once this node is known to have led at its arrival.
func (s *shardGroup) serveLater(req *request) {
	s.writes.AwaitDue(&req.Request, func() {
		s.awaitLeadership(req.Arrived, func(leads replica.Leadership, ok bool) {
			if ok {
				s.reads.ServeLater(&req.Request, leads)
			} else {
				s.redirect(req, s.node.host.Elapsed())
			}
		})
	})
}

// Preload readies the caches for the first reads. It takes a while, and is safe for concurrent use.
func (n *Node) Preload() {
	if err := n.store.Preload(); err != nil {
		n.loop.Post(func(time.Duration) { n.stop(err) })
	}
}

// Refuse implements read.Node.
func (req *request) Refuse(err *memory.Error) { req.refuse(err) }

// Hold implements read.Node.
func (req *request) Hold() bool { return req.shard.node.hold(req) }

// StepAside implements read.Node.
func (req *request) StepAside() bool { return req.exchange == nil || req.exchange.StepAside() }

// OnCaller implements read.Node.
func (req *request) OnCaller() bool { return req.exchange != nil && req.exchange.OnCaller() }

// Fail implements read.Node.
func (req *request) Fail(err error) { req.shard.node.failRead(req, err, errStopped) }

// AdvanceTime implements read.Node.
func (req *request) AdvanceTime(then func()) {
	s := req.shard
	s.onLoop(req, func(now time.Duration) {
		s.advanceTime(req.Present, now, func(advanced bool) {
			if advanced {
				then()
			} else {
				s.redirect(req, now)
			}
		})
	})
}

// Finish implements read.Node.
func (req *request) Finish(resp *wire.Response) {
	s := req.shard
	isClear := s.evidence.IsClear() // asked once, or a caller could meet the disk after all
	if !isClear && req.OnCaller() {
		if req.Hold() {
			s.node.host.Go(func() { req.Finish(resp) })
		}
		return
	}
	req.EndByDeadline(resp, &s.node.clock)
	if deadRun := resp.DeadRun; deadRun.Revision != 0 {
		s.node.loop.Post(func(time.Duration) {
			s.replica.Wake()
			s.upkeep.NoteDeadRun(deadRun)
		})
	}
	s.reads.BuildIndex(&req.Request, resp)
	var refusal *wire.Response
	var again bool
	if !isClear {
		refusal, again = s.evidence.CheckRead(req.wire(), resp)
	}
	switch {
	case again:
		s.onLoop(req, func(time.Duration) { req.Finish(resp) })
	case refusal != nil:
		req.answer(refusal)
	case resp.Err == nil && req.Renews():
		s.renewRead(req, resp)
	case resp.Err == nil && req.Ops[0].Lists:
		s.answerErasures(req, resp)
	case resp.Err == nil && req.Ops[0].Kind == wire.GetPurge:
		s.onLoop(req, func(now time.Duration) { s.answerReceipt(req, resp, now) })
	default:
		req.answer(resp)
	}
}

// failRead stops the node, from any goroutine, because its disk has failed a read.
func (n *Node) failRead(req *request, err error, refusal *memory.Error) {
	n.loop.Post(func(time.Duration) { n.stop(err) })
	req.refuse(refusal)
}
