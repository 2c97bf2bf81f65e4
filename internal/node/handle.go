package node

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/wire"
)

// maxCallBytes bounds a frame that is JSON.
const maxCallBytes = 1 << 20

var (
	errStarting  = controller.ErrStarting
	errStranger  = memory.Errorf(memory.Unavailable, "the node at this address belongs to another cluster, or to none yet")
	errStopped   = memory.Errorf(memory.Unavailable, "the node has stopped")
	errNotLeader = controller.ErrNotLeader
	// The map has the key of the hashes, with which a tenant could aim its owners at one shard.
	errMapIsSecret = memory.Errorf(memory.Forbidden,
		"a confined key gets no shard map; use it over HTTP, or dial with a key that is not confined and pass this one to WithKey")
)

// Handle takes a frame from a client or a peer, and keeps it. It calls reply at
// most once, from any goroutine, and never for a peer's frame. Reply must not
// keep its argument.
func (n *Node) Handle(frame []byte, reply func(frame []byte)) {
	n.HandleAs(access.Plain, frame, wire.ReplyFunc(reply))
}

// HandleAs is Handle for a connection that may have TLS, and may share its goroutine.
func (n *Node) HandleAs(standing access.Standing, whole []byte, exchange wire.Exchange) {
	credential, frame := wire.Unkeyed(whole)
	if len(frame) == 0 {
		return
	}
	switch kind, head, body := wire.Open(frame); kind {
	case wire.DataFrame:
		n.handleRequest(n.identify(standing, credential, exchange), head, body, exchange)
	case wire.PeerFrame:
		if mail := new(wire.Mail); standing.MayMail() && codec.Decode(body, mail) == nil {
			exchange.Vouch("")
			n.postMail(len(body), func(now time.Duration) {
				if standing == access.Undated {
					n.receiveUndated(mail, now)
				} else {
					n.mail.Receive(mail, correspondent{n}, now)
				}
			})
		}
	case wire.FetchFrame:
		if standing.MayMail() {
			exchange.Vouch("")
		}
		n.handleFetch(standing, body, exchange.Later())
	case wire.MapFrame:
		handleJSON(n, n.identify(standing, credential, exchange), body, exchange.Later(), n.answerMap)
	case wire.ControlFrame:
		handleJSON(n, n.identify(standing, credential, exchange), body, exchange.Later(), func(from sender, call *wire.Call, now time.Duration, reply func(any)) {
			n.answerCall(from, call, wire.Passed{Standing: uint8(standing), Frame: whole}, now, reply)
		})
	case wire.NodeFrame:
		handleJSON(n, n.identify(standing, credential, exchange), body, exchange.Later(), n.answerNodeCall)
	default:
		exchange.Later()(jsonRefusal(memory.Errorf(memory.InvalidRequest, "unknown kind of frame %d", frame[0])))
	}
}

// jsonRefusal decodes as any of the replies that are JSON.
func jsonRefusal(err *memory.Error) []byte { return wire.JSON(wire.Reply{Err: err}) }

func handleJSON[T any](n *Node, from sender, body []byte, reply func([]byte), answer func(sender, *T, time.Duration, func(any))) {
	call := new(T)
	if refusal := from.mayCall(n.host.Elapsed()); refusal != nil {
		reply(jsonRefusal(refusal))
	} else if len(body) > maxCallBytes {
		reply(jsonRefusal(memory.Errorf(memory.TooLarge, "the call has %d bytes; the limit is %d", len(body), maxCallBytes)))
	} else if err := json.Unmarshal(body, call); err != nil {
		reply(jsonRefusal(memory.Errorf(memory.InvalidRequest, "malformed call: %v", err)))
	} else if release, refusal := n.holdCall(from, call, len(body)); refusal != nil {
		reply(jsonRefusal(refusal))
	} else {
		n.loop.Post(func(now time.Duration) {
			answer(from, call, now, func(result any) {
				reply(asJSON(result))
				release()
			})
		})
	}
}

func asJSON(result any) []byte {
	if ready, ok := result.(controller.ReadyJSON); ok {
		return ready
	}
	return wire.JSON(result)
}

func (n *Node) answerMap(from sender, req *wire.MapRequest, now time.Duration, reply func(any)) {
	switch view, present := n.view.Load(), n.clock.Present(now); {
	case view == nil:
		reply(wire.MapReply{Err: errStarting})
	case from.Confined():
		reply(wire.MapReply{Err: errMapIsSecret})
	case present == 0:
		reply(wire.MapReply{Err: n.clock.Refusal()})
	default:
		rest := wire.MapReply{Now: present, ControlLeader: n.controlLeader(now)}
		if req.KeysSince != nil && *req.KeysSince < view.Orders.Keys && from.MayWatch() == nil {
			rest.Keys = view.Keys
		}
		if rest.Packs = req.Since == wire.HeadOnly; req.Packed && req.Since == 0 {
			rest.Delta, rest.Packed = n.deltas.pack(view.Map)
			reply(rest)
			return
		}
		others := wire.JSON(rest)
		reply(controller.ReadyJSON(slices.Concat([]byte(`{"delta":`), n.deltas.encoded(view.Map, req.Since), []byte(","), others[1:])))
	}
}

func (n *Node) answerCall(from sender, call *wire.Call, asSent wire.Passed, now time.Duration, reply func(any)) {
	call.By = from.Actor()
	switch refusal := from.MayCall(call.Verb); {
	case refusal != nil:
		reply(wire.Reply{Err: refusal})
	case call.Cluster != n.cluster.Load():
		reply(wire.Reply{Err: errStranger})
	case n.control == nil:
		reply(wire.Reply{Err: n.withClockCause(errNotLeader), Leader: n.controlLeader(now)})
	case n.relay.Pass(n.control.Leader(now), call, from.MayWatch() == nil, asSent, now, reply):
	default:
		call.PassOn = false
		leader := n.control.controller
		leader.Call(call, now, func(r wire.Reply) {
			r.Err = n.withClockCause(r.Err)
			n.observeCall(call, now, r.Err)
			reply(leader.Encoded(from.redact(r)))
		})
	}
}

// withClockCause names a step of the clocks in a follower's refusal too, since a caller
// that gives up shows only the last one.
func (n *Node) withClockCause(refusal *memory.Error) *memory.Error {
	switch step := n.clock.Step(); {
	case refusal == control.ErrNoTime:
		return n.clock.Refusal()
	case refusal == errNotLeader && step != "":
		return memory.Errorf(wire.NotLeader, "%s", step)
	}
	return refusal
}

// controlLeader returns who leads the control group as far as this node knows.
func (n *Node) controlLeader(now time.Duration) (leader wire.NodeID) {
	if n.control != nil {
		leader = n.control.replica.Leader(now)
	}
	return cmp.Or(leader, n.checkIn.leader)
}

func (n *Node) answerNodeCall(from sender, call *wire.NodeCall, now time.Duration, reply func(any)) {
	if refusal := from.mayAsk(call); refusal != nil {
		reply(wire.NodeReply{Err: refusal})
		return
	}
	if call.AcceptTime != 0 {
		if refusal := n.acceptTime(call.AcceptTime, now); refusal != nil {
			reply(wire.NodeReply{Err: refusal})
			return
		}
	}
	if call.Salvage != nil {
		n.surveyShards(call.Salvage, func(found []wire.Salvage) { reply(wire.NodeReply{Node: n.cfg.ID, Salvage: found}) })
		return
	}
	n.listenFor(call, now, now, func(now time.Duration) { n.tellState(from, call, now, reply) })
}

func (n *Node) tellState(from sender, call *wire.NodeCall, now time.Duration, reply func(any)) {
	state := wire.NodeReply{Node: n.cfg.ID, Clock: n.clock.Present(now) != 0, ClockFault: n.clockFault(now), Unreached: n.unproven(now)}
	if view := n.view.Load(); call.Map && view != nil {
		state.Map = view.Map
	}
	for _, g := range n.groups {
		r := g.replica
		group := wire.GroupState{
			Group: g.id, Term: r.Term(), Leader: r.Leader(now), Serving: r.Ready(),
			Applied: r.Log().Applied(), LogLength: uint64(r.Log().Len()),
			Roster: r.Roster, Snapshots: g.snapshots.installed, Digests: g.upkeep.DigestsMatched(),
		}
		if s, ok := g.machine.(*shardGroup); ok && (!s.state.Founded() || n.vetting.holdsCalls.Load()) {
			group.Serving = false
		}
		if r.Votes(n.cfg.ID) {
			group.Last, group.Logged = r.Log().Last(), r.Logged()
		}
		group.Repair = g.repairState()
		group.Behind = !r.KeepsUp(now) || n.succession.unlooked.Load()
		group.Sidelined = r.Sidelined()
		group.Rejoining, group.WaitsFor = r.Rejoining()
		group.Rejoining = group.Rejoining || r.MayBearForgotten()
		state.Groups = append(state.Groups, group)
	}
	if n.stop(n.answerLoss(from, call, &state, now)); n.err != nil {
		reply(wire.NodeReply{Err: memory.Errorf(memory.OutcomeUnknown, "the node's disk has failed")})
		return
	}
	state.Lost = n.identity.Lost
	n.syncer.AfterSync(false, func() { reply(state) })
}
