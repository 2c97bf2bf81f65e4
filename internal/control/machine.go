// Package control is the control group's state machine: members, the shard map,
// leases, floors, migrations and policies.
//
// It gives orders and hears reports. A View tells every shard what its log
// should hold, shards report what it does hold, and a step is done when the
// reports that show it cover the hash space. So every step can be resumed by
// any leader from the state alone.
package control

import (
	"cmp"
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/control/templates"
	"github.com/lanternway/lethe/internal/wire"
)

// A Machine is one replica's state, in memory and written through to the store.
// It is for one goroutine, but what it returns is never changed afterwards.
type Machine struct {
	binary memory.Version

	cluster  *wire.Map // nil until founded
	binaries map[wire.NodeID]memory.Version
	shards   []wire.ShardReport // the latest from each of cluster.Shards; zero while silent
	shardAt  map[wire.GroupID]int
	view     *wire.View
	signing  signing

	leases     *lease.Table
	floors     memory.PerFleet[floor.Floor]
	proofs     []wire.DrainProof // oldest first
	migrations []*migration      // oldest first; only the last can be unfinished
	policies   policies
	backups    backups
	marks      wire.MarksOrder
	keys       wire.Keys
	templates  templates.Registry // shared with replies, so never changed in place
	trail      []wire.AuditEntry  // oldest first
	calls      []remembered

	// Of the entry being applied. Its time only ends calls that come too late; no
	// lease, floor or migration moves by it.
	batch kv.Batch
	time  memory.Time
}

// Apply applies one log entry and returns a reply for each of its calls. After
// an error the replica must stop, and the batch must not be committed.
func (m *Machine) Apply(b kv.Batch, index uint64, e *wire.Entry) ([]wire.Reply, error) {
	if e.Kind != wire.CommandEntry {
		return nil, fmt.Errorf("entry %d of the control group has the unknown kind %d; run a newer lethe binary", index, e.Kind)
	}
	var cmd wire.Command
	if err := e.JSONBody(&cmd); err != nil {
		return nil, err
	}
	m.batch, m.time = b, e.Time
	defer func() { m.batch = nil }()

	if cmd.Found != nil && m.cluster == nil {
		m.found(cmd.Found)
	}
	replies := make([]wire.Reply, len(cmd.Calls))
	if m.cluster == nil {
		for i := range replies {
			replies[i] = refuse(errUnfounded)
		}
		return replies, nil
	}
	m.forgetCalls()
	m.takeSigningKey(cmd.SigningKey)
	for i := range cmd.Reports {
		m.hear(&cmd.Reports[i])
	}
	for _, order := range cmd.Moves {
		m.orderMove(order)
	}
	m.changeSidelines(cmd.Lifts, cmd.Sidelines)
	for i := range cmd.Tasks {
		m.taskDone(&cmd.Tasks[i])
	}
	m.uphold(cmd.Upheld)
	m.advance()
	for i := range cmd.Calls {
		replies[i] = m.once(&cmd.Calls[i])
	}
	if cmd.Tick {
		m.tick()
	}
	m.advance()
	m.publish()
	return replies, m.checkBinary()
}

// Query answers a call that changes nothing.
func (m *Machine) Query(call *wire.Call) wire.Reply {
	if err := m.MayQuery(call); err != nil {
		return refuse(err)
	}
	return m.answer(call)
}

// MayQuery returns the refusal that Query would give before it looks for an answer.
func (m *Machine) MayQuery(call *wire.Call) *memory.Error {
	switch {
	case !call.Verb.Reads():
		return invalid("%.64q is no verb that only reads; send it through the log", call.Verb)
	case m.cluster == nil:
		return errUnfounded
	}
	return m.mayAnswer(call)
}

// View returns what nodes need to know, or nil until the cluster is founded.
// It is the same pointer until that changes.
func (m *Machine) View() *wire.View { return m.view }

// Tick returns lease time.
func (m *Machine) Tick() wire.Tick { return m.leases.Now }

func (m *Machine) mayAnswer(call *wire.Call) *memory.Error {
	return cmp.Or(m.admitActor(call.By), m.check(call), m.checkKnown(call.Verb), m.admitWhileRestoring(call.Verb))
}

// checkKnown refuses a newer verb just as older replicas do. An older leader logs it unchecked.
func (m *Machine) checkKnown(verb wire.Verb) *memory.Error {
	if m.floors.Store.Fence() < verb.Since() {
		return errNoVerb(verb)
	}
	return nil
}

func (m *Machine) answer(call *wire.Call) wire.Reply {
	if err := m.mayAnswer(call); err != nil {
		return refuse(err)
	}
	switch call.Verb {
	case wire.GrantLease, wire.RenewLease, wire.ReleaseLease:
		return m.answerLeases(call)
	case wire.GetStatus:
		return wire.Reply{Status: m.status()}
	case wire.RaiseFloor:
		return m.raise(m.floors.Of(call.Fleet), call.Version, call.Evict)
	case wire.WithdrawRaise:
		return m.withdraw(m.floors.Of(call.Fleet))
	case wire.GetFloor:
		return wire.Reply{Floor: m.floorStatus(m.floors.Of(call.Fleet))}
	case wire.ListProofs:
		if call.Brief {
			return wire.Reply{Raises: m.pastRaises()}
		}
		return m.listProofs(call.Fleet, call.Version)
	case wire.StartMigration:
		return m.start(call)
	case wire.GetMigration:
		return m.onMigration(call, nil)
	case wire.PaceMigration:
		return m.onMigration(call, m.pace)
	case wire.CommitMigration:
		return m.onMigration(call, m.commit)
	case wire.RollBackMigration:
		return m.onMigration(call, m.rollBack)
	case wire.JoinNode, wire.GetNode, wire.DrainNode, wire.UndrainNode, wire.RemoveNode, wire.DeclareDestroyed:
		return m.answerMembers(call)
	case wire.RaiseCertificateFloor:
		return m.raiseCertificateFloor(call.CertificateFloor)
	case wire.SetLeaderZone, wire.RepairShards, wire.SplitShard:
		return m.answerShards(call)
	case wire.GetBackups, wire.SetTarget, wire.TakeBackup, wire.AdoptTarget, wire.StopBackups, wire.RestoreBackup:
		return m.answerBackups(call)
	case wire.CreateKey, wire.RevokeKey, wire.GetKey, wire.ListKeys:
		return m.answerKeys(call)
	case wire.ListTemplates, wire.RegisterTemplates, wire.AllowTemplates, wire.ForgetTemplates:
		return m.answerTemplates(call)
	case wire.ListAudit:
		return m.listAudit(call.After)
	case wire.SetPolicy:
		return m.setPolicy(call)
	case wire.DeletePolicy:
		return m.deletePolicy(call.Policy.Namespace)
	}
	return refuse(errNoVerb(call.Verb))
}

func (m *Machine) answerShards(call *wire.Call) wire.Reply {
	switch call.Verb {
	case wire.SetLeaderZone:
		return m.setLeaderZone(call.Name)
	case wire.RepairShards:
		return m.repair(call.Repair)
	default:
		return m.split(call.At)
	}
}

// advance takes every step that the state allows. A rollback that ends frees a
// fence, and a floor that rises frees a commit and policies.
func (m *Machine) advance() {
	m.advanceMigration()
	sealed := m.seals()
	for _, fleet := range memory.Fleets {
		m.advanceFloor(m.floors.Of(fleet))
	}
	if m.seals() && !sealed {
		m.sealStored()
	}
	m.advanceMigration()
	m.advancePolicies()
	m.advanceBackups()
	m.advanceMarks()
	m.dateRenames()
}

// publish makes a new View if the map or the orders have changed.
func (m *Machine) publish() {
	next := m.draftView()
	if old := m.view; old != nil {
		if old.Map == next.Map && len(old.SigningKey) == len(next.SigningKey) && sameOrders(&old.Orders, &next.Orders) {
			return
		}
		next.Version = old.Version
	}
	next.Version++
	m.view = next
	m.save(layout.ControlViewVersion.Key(), next.Version)
}

func (m *Machine) draftView() *wire.View {
	view := &wire.View{Map: m.cluster, SigningKey: m.signing.Private, Orders: wire.Orders{
		Fences:   memory.Versions{App: m.floors.App.Fence(), Store: m.floors.Store.Fence()},
		Keys:     m.keys.Revision,
		Policies: m.policies.Ordered,
		Backup:   m.backups.Order,
		Marks:    m.marks,

		LeftFloor5: m.leftFloor5(),
	}}
	if m.keys.Revision > 0 {
		view.Keys = new(m.keys)
	}
	if g := m.latest(); g != nil {
		view.Orders.Migration = new(g.Order)
	}
	return view
}

func sameOrders(a, b *wire.Orders) bool {
	if a.Fences != b.Fences || a.Keys != b.Keys || a.Policies.Revision != b.Policies.Revision || a.Backup.Step != b.Backup.Step || a.Marks.Revision != b.Marks.Revision {
		return false
	}
	x, y := a.Migration, b.Migration
	if x == nil || y == nil {
		return x == y
	}
	return x.Step == y.Step && x.Paused == y.Paused && x.RowsPerSecond == y.RowsPerSecond
}

func (m *Machine) checkBinary() error {
	if fence := m.floors.Store.Fence(); m.binary < fence {
		return fmt.Errorf("this lethe binary has store version %d, below the cluster's store floor of %d; run a newer binary", m.binary, fence)
	}
	return nil
}

func refuse(err *memory.Error) wire.Reply { return wire.Reply{Err: err} }

var errUnfounded = memory.Errorf(memory.Unavailable, "the cluster is not founded yet; start all its founding nodes and try again")
