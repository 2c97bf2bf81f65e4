package control

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Repeating a call is safe, but a copy that arrives late is not: a raise would
// undo the withdrawal that followed it. So a call with an id takes effect once.
// The id is remembered until its not-after time, and is refused from then on.
type remembered struct {
	ID       uint64        `json:"id"`
	NotAfter memory.Time   `json:"not_after"`
	Refusal  *memory.Error `json:"refusal"`
	Key      wire.KeyID    `json:"key,omitempty"` // from store version 3
}

const (
	maxRemembered = 10_000
	clockSlack    = 10 * time.Second
)

// ErrNoTime refuses a call in an entry whose proposer had no agreed present.
var ErrNoTime = memory.Errorf(memory.Unavailable, "no majority of the control group agrees on the time; check the nodes' clocks")

// once answers a call from the log.
func (m *Machine) once(call *wire.Call) wire.Reply {
	// An older replica takes a verb that it does not know for an operator's, and audits it.
	administers := call.Verb.Administers() || m.checkKnown(call.Verb) != nil
	if !administers || m.check(call) != nil {
		return m.answer(call)
	}
	if call.ID == 0 {
		return m.administer(call)
	}
	switch first := m.recall(call.ID); {
	case first != nil && first.Refusal != nil:
		return refuse(first.Refusal)
	case first != nil:
		return m.reportOn(call)
	case m.time == 0:
		return refuse(ErrNoTime)
	case call.NotAfter < m.time:
		return refuse(memory.Errorf(wire.TooLate, "the call did not reach the control group in time; make it again"))
	case call.NotAfter > m.time.Add(wire.MaxNotAfter):
		return refuse(invalid("not_after may be at most %v ahead", wire.MaxNotAfter))
	case m.rememberedOf(m.sharer(call.By)) >= maxRemembered-len(m.calls):
		return refuse(memory.Errorf(memory.Overloaded, "the control group has had too many admin calls lately; poll less often"))
	}
	reply := m.administer(call)
	m.calls = append(m.calls, remembered{call.ID, call.NotAfter, reply.Err, m.sharer(call.By)})
	m.save(layout.ControlCalls.Key(call.ID), m.calls[len(m.calls)-1])
	return reply
}

func (m *Machine) recall(id uint64) *remembered {
	if id != 0 {
		if at := slices.IndexFunc(m.calls, func(c remembered) bool { return c.ID == id }); at >= 0 {
			return &m.calls[at]
		}
	}
	return nil
}

// sharer returns the key that is held to a share of the remembered calls and of
// the audit trail, if any is. Before store version 3 one key could fill both.
func (m *Machine) sharer(by wire.Actor) wire.KeyID {
	if m.floors.Store.Fence() < memory.StrictVersion {
		return ""
	}
	return by.Key
}

func (m *Machine) rememberedOf(key wire.KeyID) (count int) {
	for i := 0; key != "" && i < len(m.calls); i++ {
		if m.calls[i].Key == key {
			count++
		}
	}
	return count
}

// reportOn says where the subject of a call stands, without making the call again.
func (m *Machine) reportOn(call *wire.Call) wire.Reply {
	switch f := m.floors.Of(call.Fleet); {
	case call.Verb == wire.RaiseFloor && call.Version <= f.Version:
		return wire.Reply{Floor: m.raisedStatus(f, call.Version)}
	case call.Verb == wire.RaiseFloor || call.Verb == wire.WithdrawRaise:
		return wire.Reply{Floor: m.floorStatus(f)}
	case call.Verb == wire.SetPolicy:
		return wire.Reply{Policy: m.policyStatus(*call.Policy, wire.PolicyActive)}
	case call.Verb == wire.DeletePolicy:
		return wire.Reply{Policy: m.policyStatus(wire.Policy{Namespace: call.Policy.Namespace}, wire.PolicyDeleted)}
	case call.Verb == wire.CreateKey || call.Verb == wire.RevokeKey:
		return wire.Reply{Key: m.keyStatus(call.Key.ID)}
	case call.Verb.AboutTemplates():
		return m.templatesReply(call.Verb)
	case call.Node != nil:
		return m.onMember(call, nil)
	case call.Verb == wire.SplitShard, call.Verb == wire.SetLeaderZone, call.Verb == wire.RaiseCertificateFloor, call.Verb == wire.RepairShards:
		return wire.Reply{}
	case call.Backup != nil:
		return wire.Reply{Backups: m.backupsStatus()}
	case call.Verb == wire.StartMigration:
		return m.onMigration(&wire.Call{Name: call.Migration.Name}, nil)
	}
	return m.onMigration(call, nil)
}

// forgetCalls drops the ids that no leader's clock would admit again.
func (m *Machine) forgetCalls() {
	m.calls = slices.DeleteFunc(m.calls, func(c remembered) bool {
		over := c.NotAfter.Add(clockSlack) < m.time
		if over {
			m.batch.Delete(layout.ControlCalls.Key(c.ID))
		}
		return over
	})
}
