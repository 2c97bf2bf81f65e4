package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

// A sender is who sent a frame, by the keys that the node had at its arrival.
type sender struct {
	access.Caller
	refusal *memory.Error // set if it is nobody
}

func (n *Node) identify(standing access.Standing, credential *wire.Credential, exchange wire.Exchange) sender {
	caller, refusal := n.keyring.Load().Identify(standing, credential)
	if refusal != nil && n.view.Load() == nil {
		refusal = errStarting
	}
	switch {
	case refusal != nil:
	case standing == access.Stranger:
		exchange.Vouch(caller.Actor().Key)
	case standing != access.Plain || caller.Actor() != wire.Actor{}: // without TLS anybody passes for a gateway
		exchange.Vouch("")
	}
	return sender{caller, refusal}
}

// admit decodes a request, unless it is a stranger's, and holds it to its key.
func (s *sender) admit(req *request, binary memory.Version) (err *memory.Error) {
	if s.refusal != nil {
		return s.refusal
	}
	if err := req.decode(binary); err != nil {
		return err
	}
	if req.Permit, err = s.Permit(req.wire(), req.Arrived); err != nil {
		return err
	}
	return s.SpendBytes(req.wire(), len(req.body), req.Arrived)
}

// callCost is how many operations a call that is JSON counts for. Each takes the loop.
const callCost = 20

func (s *sender) mayCall(now time.Duration) *memory.Error {
	return cmp.Or(s.refusal, s.Spend(callCost, now))
}

func (s *sender) mayAsk(call *wire.NodeCall) *memory.Error {
	if call.DeclareLost != 0 || call.Loss != nil || call.AcceptTime != 0 || call.Salvage != nil {
		return s.Has(wire.AdminRole)
	}
	return s.MayWatch()
}

// redact leaves a caller that may not watch the cluster only what it needs to pick a version.
func (s *sender) redact(reply wire.Reply) wire.Reply {
	if f := reply.Floor; f != nil && s.MayWatch() != nil {
		reply.Floor = &wire.FloorStatus{Fleet: f.Fleet, State: f.State, Floor: f.Floor, Target: f.Target, Holdouts: []wire.Holder{}, WaitingFor: []string{}}
	}
	return reply
}
