// Package repair plans how shards that have lost their majority go on, each from one surviving replica.
//
//	survey    Ask every node. Each survivor holds its replica against the evidence at the backup target. This changes nothing.
//	order     The control group bars the lost nodes, and gives each shard to its survivor, in one entry.
//	refound   The survivor waits out the lost leader, claims the shard's journal, proves again, and becomes the only voter.
//	catch up  It takes on the erases and deadlines that it has missed, and then serves.
//	regrow    Placement gives the shard its other replicas again, by ordinary moves.
//
// From the order on, no step needs the command.
package repair

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/wire"
)

// A Shard is one that is repaired.
type Shard struct {
	wire.Salvage
	Survivor wire.NodeID `json:"survivor"`
	repairs  uint64      // its count, with this one
}

// A Plan is a repair that the survey has found no reason to refuse.
type Plan struct {
	// Call is for the control group. It has no shards if an earlier command has ordered them all.
	Call   wire.RepairCall
	Shards []Shard

	ask      loss.Ask
	cluster  *wire.Map
	accounts map[wire.NodeID]*wire.NodeReply // of the nodes that answer
}

// Survey asks the cluster's nodes which shards have no majority without some of them, and whether those can be repaired.
func Survey(nodes []wire.Member, lost []wire.NodeID, ask loss.Ask) (*Plan, error) {
	p := &Plan{Call: wire.RepairCall{Lost: slices.Compact(slices.Sorted(slices.Values(lost)))}, ask: ask}
	if err := p.meet(nodes); err != nil {
		return nil, err
	}
	if err := p.checkLost(); err != nil {
		return nil, err
	}
	if err := p.checkControl(); err != nil {
		return nil, err
	}
	var broken []*wire.Shard
	for i := range p.cluster.Shards {
		switch shard := &p.cluster.Shards[i]; {
		case p.isBroken(shard):
			broken = append(broken, shard)
		case shard.UnderRepair():
			p.Shards = append(p.Shards, Shard{wire.Salvage{Shard: shard.ID}, shard.Move.Voters[0], shard.Repairs})
		}
	}
	if err := p.choose(broken); err != nil {
		return nil, err
	}
	if len(p.Shards) == 0 {
		if err := p.checkUnnamed(); err != nil {
			return nil, err
		}
	}
	if len(p.Call.Shards) == 0 && slices.ContainsFunc(lost, func(id wire.NodeID) bool { return !p.cluster.IsLost(id) }) {
		return nil, memory.Errorf(memory.Conflict, "every shard has a majority without nodes %v, so none needs a repair; "+
			"`lethe node remove` retires a node, and `lethe node declare-lost` ends the wait for one", p.Call.Lost)
	}
	if len(p.Shards) == 0 {
		p.recall()
	}
	return p, nil
}

const restoreInstead = "bring one of the lost nodes back, or restore a backup into a new cluster"

func (p *Plan) isLost(id wire.NodeID) bool {
	return p.cluster.IsLost(id) || slices.Contains(p.Call.Lost, id)
}

func (p *Plan) survives(id wire.NodeID) bool { return !p.isLost(id) }

// meet finds who answers, and the newest map.
func (p *Plan) meet(nodes []wire.Member) error {
	p.cluster, p.accounts = new(wire.Map), map[wire.NodeID]*wire.NodeReply{}
	for _, a := range p.ask(nodes, wire.NodeCall{Map: true}) {
		switch code := memory.CodeOf(a.Err); {
		case code == memory.Unauthenticated || code == memory.Forbidden:
			return a.Err
		case a.Reply == nil || a.Reply.Node != a.Node.ID:
			continue
		case slices.Contains(p.Call.Lost, a.Node.ID):
			return memory.Errorf(memory.Conflict, "node %d is not lost: it answers at %s", a.Node.ID, a.Node.Address)
		}
		p.accounts[a.Node.ID] = a.Reply
		if m := a.Reply.Map; m != nil && m.Version > p.cluster.Version {
			p.cluster = m
		}
	}
	if p.cluster.Version == 0 {
		return memory.Errorf(memory.Unavailable, "no node answers with the shard map; start the surviving nodes first, and check their addresses")
	}
	maps.DeleteFunc(p.accounts, func(id wire.NodeID, _ *wire.NodeReply) bool {
		return p.cluster.Member(id) == nil || p.cluster.IsLost(id)
	})
	return nil
}

// Cluster returns the newest map of any node.
func (p *Plan) Cluster() *wire.Map { return p.cluster }

// Present returns the nodes that have answered.
func (p *Plan) Present() []wire.Member {
	return slices.DeleteFunc(slices.Clone(p.cluster.Members), func(m wire.Member) bool { return p.accounts[m.ID] == nil })
}

// checkLost refuses a node that only the operator cannot reach.
func (p *Plan) checkLost() error {
	for _, id := range p.Call.Lost {
		if p.cluster.Member(id) == nil {
			return memory.Errorf(memory.NotFound, "the cluster has no node %d; lethe status lists them", id)
		}
		for _, a := range p.ask(p.Present(), wire.NodeCall{Loss: &wire.LossCall{Subject: id}}) {
			switch {
			case memory.CodeOf(a.Err) == memory.Forbidden:
				return a.Err
			case a.Reply == nil:
				delete(p.accounts, a.Node.ID)
			case a.Reply.StoreFence < memory.Repairs:
				return memory.Errorf(memory.NeedsFloor, "a repair needs store floor %d, which node %d has not reached; %s", memory.Repairs, a.Node.ID, restoreInstead)
			case a.Reply.Hears != nil && *a.Reply.Hears && !p.cluster.IsLost(id):
				return loss.StillHeard(id, a.Node.ID)
			case slices.ContainsFunc(slices.Concat(a.Reply.Unfinished, a.Reply.Lost), func(other wire.NodeID) bool { return !p.isLost(other) }):
				return memory.Errorf(memory.Conflict, "node %d has an unfinished `declare-lost` of another node; repeat that first, or name that node here too", a.Node.ID)
			}
		}
	}
	return nil
}

// checkControl refuses a control group that cannot give the order. The target has no evidence for its state.
func (p *Plan) checkControl() error {
	roster, _ := p.rosters(p.cluster.ControlGroup())
	voters := roster.Voters
	lost := slices.DeleteFunc(roster.Members(), func(id wire.NodeID) bool { return !p.isLost(id) })
	spared := len(lost) == 1 && roster.CanSpare()
	unable := slices.DeleteFunc(slices.Clone(voters), func(id wire.NodeID) bool {
		waitsInVain := !spared && p.waitsForLost(id, wire.ControlGroup)
		return !p.isLost(id) && !waitsInVain
	})
	if roster.HasQuorum(wire.Besides(unable)) {
		return nil
	}
	remedy := restoreInstead
	if len(lost) == 1 {
		remedy = fmt.Sprintf("run `lethe node declare-lost %d` first; if that is refused, %s", lost[0], restoreInstead)
	}
	return memory.Errorf(memory.Conflict, "the control group has lost its majority too: of its voters %v, nodes %v are lost, or have rebooted and wait for those; %s",
		voters, unable, remedy)
}

// replica returns a node's own account of one, or nil.
func replica(account *wire.NodeReply, group wire.GroupID) *wire.GroupState {
	if account == nil {
		return nil
	}
	if i := slices.IndexFunc(account.Groups, func(g wire.GroupState) bool { return g.Group == group }); i >= 0 {
		return &account.Groups[i]
	}
	return nil
}

// rosters goes by the map and the surviving replicas.
func (p *Plan) rosters(group *wire.Shard) (committed, next wire.Roster) {
	var held []wire.GroupState
	for _, id := range group.Holders() {
		if r := replica(p.accounts[id], group.ID); r != nil {
			held = append(held, *r)
		}
	}
	return loss.Rosters(group.Roster(), held)
}

// waitsForLost reports whether a node's replica has rebooted, and waits for a lost one.
func (p *Plan) waitsForLost(id wire.NodeID, group wire.GroupID) bool {
	r := replica(p.accounts[id], group)
	return r != nil && slices.ContainsFunc(r.WaitsFor, p.isLost)
}

func (p *Plan) isBroken(shard *wire.Shard) bool {
	roster, next := p.rosters(shard)
	if shard.UnderRepair() {
		roster = wire.Roster{Voters: shard.Move.Voters}
	} else if !roster.HasQuorum(func(id wire.NodeID) bool { return p.survives(id) && !p.waitsForLost(id, shard.ID) }) && !next.HasQuorum(p.survives) {
		return true // once they have rejoined, they commit the next roster. Voters that need not wait may yet replace it.
	}
	if len(roster.Voters) > 1 {
		return !roster.HasQuorum(p.survives)
	}
	r := replica(p.accounts[roster.Voters[0]], shard.ID)
	if r == nil || r.Repair == nil {
		return p.isLost(roster.Voters[0])
	}
	awaitsOrder := shard.UnderRepair() && r.Roster.Version < wire.After(shard.Move.ID)
	return r.Repair.Stranded && !awaitsOrder || r.Repair.Problem != ""
}

// checkUnnamed keeps a command that has found nothing to do from calling a stopped shard well.
func (p *Plan) checkUnnamed() error {
	for i := range p.cluster.Shards {
		shard := &p.cluster.Shards[i]
		roster, _ := p.rosters(shard)
		silent := slices.DeleteFunc(slices.Clone(roster.Voters), func(id wire.NodeID) bool { return p.accounts[id] != nil })
		if !roster.HasQuorum(wire.Besides(silent)) {
			return memory.Errorf(memory.Unavailable, "shard %d has no majority, as nodes %v do not answer; start them, or name all whose disks are gone", shard.ID, silent)
		}
	}
	return nil
}

// choose gives each shard the surviving voter that has come furthest, or says why some cannot be repaired.
func (p *Plan) choose(broken []*wire.Shard) error {
	asked := map[wire.NodeID][]wire.GroupID{}
	for _, shard := range broken {
		for _, id := range slices.DeleteFunc(slices.Clone(shard.Holders()), p.isLost) {
			if p.accounts[id] == nil {
				return memory.Errorf(memory.Unavailable, "node %d does not answer either, and may hold shard %d; start it, or name it as lost too", id, shard.ID)
			}
			if asked[id] = append(asked[id], shard.ID); shard.Split != nil {
				asked[id] = append(asked[id], shard.Split.Child)
			}
		}
	}
	found := map[wire.NodeID][]wire.Salvage{}
	for _, id := range slices.Sorted(maps.Keys(asked)) {
		a := p.ask([]wire.Member{*p.cluster.Member(id)}, wire.NodeCall{Salvage: asked[id]})[0]
		if a.Reply == nil {
			return memory.Errorf(memory.Unavailable, "node %d has not held its replicas against the backup target: %v; check that it reaches the target, and try again", id, a.Err)
		}
		found[id] = a.Reply.Salvage
	}

	var refusals []string
	for _, shard := range broken {
		if refusal := p.add(shard, found); refusal != "" {
			refusals = append(refusals, fmt.Sprintf("shard %d: %s", shard.ID, refusal))
		}
	}
	if refusals == nil {
		return nil
	}
	const named = 10
	if more := len(refusals) - named; more > 0 {
		refusals = append(refusals[:named], fmt.Sprintf("and %d more", more))
	}
	return memory.Errorf(memory.Conflict, "a repair could undo what was confirmed, so it is refused.\n  %s\n"+
		"If that cause lasts, %s", strings.Join(refusals, "\n  "), restoreInstead)
}

func salvageOf(found []wire.Salvage, shard wire.GroupID) (_ wire.Salvage, ok bool) {
	if i := slices.IndexFunc(found, func(s wire.Salvage) bool { return s.Shard == shard }); i >= 0 {
		return found[i], true
	}
	return wire.Salvage{}, false
}

func (p *Plan) add(shard *wire.Shard, found map[wire.NodeID][]wire.Salvage) (refusal string) {
	best := Shard{repairs: shard.Repairs + 1}
	for _, id := range shard.Holders() {
		// A learner's leader may have been the only voter, which confirms a note without looking for a claim again.
		r := replica(p.accounts[id], shard.ID)
		if salvage, ok := salvageOf(found[id], shard.ID); ok && r != nil && r.Roster.Votes(id) && (best.Survivor == 0 || salvage.Time > best.Time) {
			best.Salvage, best.Survivor = salvage, id
		}
	}
	switch {
	case best.Survivor == 0:
		return "no replica of it survives"
	case best.Refusal != "":
		return fmt.Sprintf("on node %d, %s", best.Survivor, best.Refusal)
	}
	order := wire.RepairOrder{Shard: shard.ID, Changed: shard.Changed, Survivor: best.Survivor, Time: best.Time}
	if best.Range != shard.Range {
		var child wire.Salvage
		if split := shard.Split; split != nil && best.Range.Last == split.At-1 {
			child, order.Divided = salvageOf(found[best.Survivor], split.Child)
		}
		switch {
		case !order.Divided:
			return fmt.Sprintf("on node %d, the replica has missed a split", best.Survivor)
		case child.Refusal != "":
			return fmt.Sprintf("on node %d, in the half that it has just split off, %s", best.Survivor, child.Refusal)
		}
		p.Shards = append(p.Shards, Shard{child, best.Survivor, best.repairs})
	}
	p.Call.Shards, p.Shards = append(p.Call.Shards, order), append(p.Shards, best)
	return ""
}

// recall lists the repairs that are over, for a command that is repeated.
func (p *Plan) recall() {
	for _, shard := range p.cluster.Shards {
		if shard.Repairs > 0 {
			id := shard.Replicas[max(slices.IndexFunc(shard.Replicas, func(id wire.NodeID) bool { return p.accounts[id] != nil }), 0)]
			p.Shards = append(p.Shards, Shard{wire.Salvage{Shard: shard.ID}, id, shard.Repairs})
		}
	}
}

// Follow asks the survivors how far they are, and updates the Shards. It returns what is still waited for, in words.
func (p *Plan) Follow() (waits []string) {
	survivors := slices.DeleteFunc(slices.Clone(p.cluster.Members), func(m wire.Member) bool {
		return !slices.ContainsFunc(p.Shards, func(s Shard) bool { return s.Survivor == m.ID })
	})
	accounts := map[wire.NodeID]*wire.NodeReply{}
	for _, a := range p.ask(survivors, wire.NodeCall{}) {
		accounts[a.Node.ID] = a.Reply
	}
	for i := range p.Shards {
		s, wait := &p.Shards[i], "is at work"
		switch r := replica(accounts[s.Survivor], s.Shard); {
		case r == nil:
			wait = "does not answer for it"
		case r.Repair != nil && r.Repair.Finished >= s.repairs && r.Leader != 0:
			s.Salvage = r.Repair.Last
			continue
		case r.Repair != nil && r.Repair.Problem != "":
			wait = "cannot go on: " + r.Repair.Problem
		case r.Repair != nil && r.Repair.Stranded && len(r.Roster.Voters) == 1:
			wait = "has rebooted; if this lasts, repeat the command"
		}
		waits = append(waits, fmt.Sprintf("shard %d: node %d %s", s.Shard, s.Survivor, wait))
	}
	return waits
}
