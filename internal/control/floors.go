package control

import (
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// maxProofsBytes bounds a list of several proofs, so that it fits a frame. One alone always does.
const maxProofsBytes = wire.MaxFrameBytes / 2

func (m *Machine) raise(f *floor.Floor, target memory.Version, evict bool) wire.Reply {
	if target <= f.Version {
		return wire.Reply{Floor: m.raisedStatus(f, target)}
	}
	if f.Fleet == memory.StoreFleet && f.Raise == nil {
		if err := m.checkMajorities(target); err != nil {
			return refuse(err)
		}
	}
	if err := f.Close(target, evict, m.leases); err != nil {
		return refuse(err)
	}
	m.saveFloor(f)
	m.advance()
	return wire.Reply{Floor: m.floorStatus(f)}
}

func (m *Machine) withdraw(f *floor.Floor) wire.Reply {
	raise := f.Raise
	if err := f.Withdraw(); err != nil {
		return refuse(err)
	}
	if raise != nil {
		m.dropRaise(f, raise)
	}
	return wire.Reply{Floor: m.floorStatus(f)}
}

func (m *Machine) advanceFloor(f *floor.Floor) {
	if f.Drained() && m.obstacles(f) == nil {
		f.BeginFence(m.leases.Now)
		m.saveFloor(f)
		if f.Fleet == memory.StoreFleet && f.Version < memory.PlainVersion && m.bindsPlainly() {
			m.bindWaiting()
		}
	}
	if m.awaitsPolicies(f.Fleet) {
		return
	}
	raise := f.Raise
	if proof := f.Finish(m.shards, m.leases.Now, m.time); proof != nil {
		m.save(layout.ControlProofs.Key(uint64(len(m.proofs))), proof)
		m.proofs = append(m.proofs, *proof)
		m.dropRaise(f, raise)
		m.dropKeylessTemplates() // those of keys that were revoked below its floor
	}
}

// obstacles says what, apart from leases, holds back a raise's fence.
func (m *Machine) obstacles(f *floor.Floor) (lines []string) {
	if f.Fleet == memory.AppFleet {
		if g := m.latest(); g.rollingBack() && f.Target() >= g.Order.Version {
			lines = append(lines, fmt.Sprintf(
				"the rollback of migration %q, after which this raise goes on; withdraw the raise if versions below %d are to keep running", g.Order.Name, f.Target()))
		}
		return lines
	}
	if err := m.checkMajorities(f.Target()); err != nil {
		lines = append(lines, err.Message)
	}
	if !f.Raise.Evict {
		for _, node := range m.oldNodes(f.Target()) {
			lines = append(lines, fmt.Sprintf(
				"node %d at store version %d; upgrade it, or raise with evict, which stops it", node.Node, node.Versions.Store))
		}
	}
	return lines
}

// checkMajorities refuses a store version at which some group would stop.
func (m *Machine) checkMajorities(target memory.Version) *memory.Error {
	check := func(group string, voters []wire.NodeID) *memory.Error {
		behind := slices.DeleteFunc(slices.Clone(voters), func(id wire.NodeID) bool {
			return m.binaries[id] >= target && !m.cluster.Member(id).Lost
		})
		if wire.HasMajority(voters, wire.Besides(behind)) {
			return nil
		}
		return memory.Errorf(memory.Conflict,
			"%s would have no majority at store version %d; upgrade nodes %v first", group, target, behind)
	}
	err := check("the control group", m.cluster.Control)
	for i := 0; err == nil && i < len(m.cluster.Shards); i++ {
		err = check(fmt.Sprint("shard ", m.cluster.Shards[i].ID), m.cluster.Shards[i].Replicas)
	}
	return err
}

func (m *Machine) oldNodes(target memory.Version) (nodes []wire.Holder) {
	for _, member := range m.cluster.Members {
		if version := m.binaries[member.ID]; version < target && !member.Lost {
			nodes = append(nodes, wire.Holder{
				Node: member.ID, Process: fmt.Sprint("node ", member.ID), Callers: []string{}, Versions: memory.Versions{Store: version},
			})
		}
	}
	return nodes
}

func (m *Machine) saveFloor(f *floor.Floor) { m.save(layout.Floor(f.Fleet), f) }

// dropRaise stores that a raise is over.
func (m *Machine) dropRaise(f *floor.Floor, raise *floor.Raise) {
	for _, end := range raise.Ended {
		m.batch.Delete(layout.LeaseEnd(f.Fleet, uint64(end.Lease)))
	}
	m.saveFloor(f)
}

func (m *Machine) floorStatus(f *floor.Floor) *wire.FloorStatus {
	if f.Raise == nil {
		return m.raisedStatus(f, f.Version)
	}
	status := &wire.FloorStatus{
		Fleet: f.Fleet, State: f.State(), Floor: f.Version, Target: f.Target(), Evict: f.Raise.Evict, Holdouts: m.holders(f.Shuts),
	}
	if f.State() == wire.Fencing {
		status.WaitingFor = m.waitForShards(f.Fenced, fmt.Sprint("fence at version ", f.Target()))
		if m.awaitsPolicies(f.Fleet) {
			status.WaitingFor = append(status.WaitingFor, "the control group to restate the stored policies")
		}
		return status
	}
	status.WaitingFor = append(waitForLeases(status.Holdouts, f.Fleet, "upgrade or stop it, or raise with evict"), m.obstacles(f)...)
	if f.Fleet == memory.StoreFleet && !f.Raise.Evict {
		status.Holdouts = append(status.Holdouts, m.oldNodes(f.Target())...)
	}
	return status
}

// raisedStatus reports on a version that the floor has reached, with the proof
// of the raise that reached it.
func (m *Machine) raisedStatus(f *floor.Floor, version memory.Version) *wire.FloorStatus {
	status := &wire.FloorStatus{
		Fleet: f.Fleet, State: wire.Raised, Floor: f.Version, Target: f.Version, Holdouts: []wire.Holder{}, WaitingFor: []string{},
	}
	for _, proof := range m.proofs {
		if proof.Fleet == f.Fleet && proof.Version >= version {
			status.Proof = &proof
			break
		}
	}
	return status
}

func (m *Machine) pastRaises() (raises []wire.PastRaise) {
	for i := range m.proofs {
		raises = append(raises, m.proofs[i].Brief())
	}
	return raises
}

// listProofs returns the proofs of a fleet and a version; either may be left out.
func (m *Machine) listProofs(fleet memory.Fleet, version memory.Version) (reply wire.Reply) {
	for _, proof := range m.proofs {
		if (fleet == "" || proof.Fleet == fleet) && (version == 0 || proof.Version == version) {
			reply.Proofs = append(reply.Proofs, proof)
		}
	}
	size := 0
	for i := 0; i < len(reply.Proofs) && len(reply.Proofs) > 1; i++ {
		if size += len(wire.JSON(reply.Proofs[i])); size > maxProofsBytes {
			return refuse(memory.Errorf(memory.TooLarge, "the %d proofs are too long for one reply; list the raises, and ask for one by its fleet and version", len(reply.Proofs)))
		}
	}
	return reply
}
