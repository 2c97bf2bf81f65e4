package session

import (
	"encoding/json"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Control returns a call to the control group's leader, which fills in reply if
// it ends well. It needs no lease.
func (s *Session) Control(call *wire.Call, reply *wire.Reply, wake func()) *Call {
	c := s.newCall(&controlJob{call: *call, reply: reply}, wake)
	c.writes = !call.Verb.Reads()
	return c
}

type controlJob struct {
	call  wire.Call
	reply *wire.Reply
	relay relay

	answers  int // that its attempts have had
	passedOn int // the last attempt that asked for it
}

func (j *controlJob) route(c *Call) *group {
	if routes := c.mappedRoutes(); routes != nil {
		j.call.Cluster = routes.cluster
		return routes.control
	}
	return nil
}

func (j *controlJob) appendFrame(buf []byte, c *Call) []byte {
	if c.attempts == 1 && j.call.Verb.Administers() {
		// Its time is up before the call gives up, so that it cannot overtake the next.
		j.call.ID, j.call.NotAfter = c.session.random()|1, c.session.clock.at(c.now).Add(min(c.budget*4/5, wire.DefaultNotAfter))
		if j.relay.relayed {
			j.call.NotAfter = min(j.call.NotAfter, j.relay.notAfter(c))
		}
	}
	// A node that has not answered may be the leader. One attempt at a time goes round it, since it may only be busy.
	underWay := func(f flight) bool { return f.attempt == j.passedOn && c.now < f.resendAt }
	if j.call.PassOn = j.answers < c.attempts-1 && !slices.ContainsFunc(c.flights, underWay); j.call.PassOn {
		j.passedOn = c.attempts
	}
	return append(buf, wire.JSONFrame(wire.ControlFrame, &j.call)...)
}

func (j *controlJob) receive(c *Call, f flight, data []byte) error {
	var reply wire.Reply
	if err := json.Unmarshal(data, &reply); err != nil {
		return err
	}
	j.answers++
	if reply.Err != nil && isPassing(reply.Err.Code) {
		c.refused(f, reply.Err, reply.Leader)
		return nil
	}
	if reply.Err != nil && reply.Err.Code == wire.TooLate {
		c.fail(memory.Errorf(memory.Unavailable, "%s", reply.Err.Message))
		return nil
	}
	if reply.Unlogged && c.inDoubt() {
		c.rest()
		c.obstacle = reply.Err
		return nil
	}
	// Every verb is safe to repeat, so any other answer holds for all attempts.
	f.group.answeredBy(f.address)
	if reply.Err == nil {
		*j.reply = reply
	}
	c.end(reply.Err)
	return nil
}

func isPassing(code memory.Code) bool {
	return code == wire.NotLeader || code == wire.RateLimited || code == memory.Unauthenticated ||
		code == memory.Unavailable || code == memory.Overloaded || code == memory.OutcomeUnknown
}

// AskNode returns a call to one node, which fills in reply if it ends well. It
// needs no map, and fails as soon as the node refuses or cannot be reached.
func (s *Session) AskNode(address string, call *wire.NodeCall, reply *wire.NodeReply, wake func()) *Call {
	c := s.newCall(&nodeJob{&group{addresses: []string{address}}, wire.JSONFrame(wire.NodeFrame, call), reply}, wake)
	c.writes = call.DeclareLost != 0
	return c
}

// Repeatable reports whether an attempt that is lost costs only time. It leaves a change
// in doubt, and a call to one node makes no other.
func (c *Call) Repeatable() bool {
	_, toOneNode := c.job.(*nodeJob)
	return !c.Changes() && !toOneNode
}

type nodeJob struct {
	node  *group
	call  []byte
	reply *wire.NodeReply
}

func (j *nodeJob) route(c *Call) *group {
	if c.obstacle != nil {
		c.fail(c.obstacle)
		return nil
	}
	return j.node
}

func (j *nodeJob) appendFrame(buf []byte, _ *Call) []byte { return append(buf, j.call...) }

func (j *nodeJob) receive(c *Call, _ flight, data []byte) error {
	if err := json.Unmarshal(data, j.reply); err != nil {
		return err
	}
	c.end(j.reply.Err)
	return nil
}
