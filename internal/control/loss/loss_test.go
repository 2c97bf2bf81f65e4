package loss_test

import (
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A cluster is five nodes, of which 1, 4 and 5 hold the one shard.
type cluster struct {
	*wire.Map
	votes  map[wire.NodeID]wire.LossVote
	barred map[wire.NodeID][]wire.NodeID
	fence  memory.Version
	old    []wire.NodeID // they run a store version before 4
}

func newCluster() *cluster {
	m := &wire.Map{Version: 1, Control: []wire.NodeID{1, 2, 3, 4, 5}, Shards: []wire.Shard{{ID: 1, Replicas: []wire.NodeID{1, 4, 5}}}}
	for _, id := range m.Control {
		m.Members = append(m.Members, wire.Member{ID: id})
	}
	return &cluster{m, map[wire.NodeID]wire.LossVote{}, map[wire.NodeID][]wire.NodeID{}, memory.StoreVersion, nil}
}

func (c *cluster) answer(id wire.NodeID, call wire.NodeCall) *wire.NodeReply {
	if lost := call.DeclareLost; lost != 0 {
		if !loss.Obeys(c.votes[id], lost, call.Loss) {
			return nil
		}
		c.barred[id] = append(c.barred[id], lost)
		reply := &wire.NodeReply{Node: id, Lost: c.barred[id]}
		if call.Map {
			reply.Map = c.Map
		}
		return reply
	}
	vote, granted := loss.Vote(c.votes[id], call.Loss)
	c.votes[id] = vote
	if slices.Contains(c.old, id) {
		delete(c.votes, id)
		return &wire.NodeReply{Node: id, Map: c.Map, Lost: c.barred[id]}
	}
	return &wire.NodeReply{Node: id, Map: c.Map, Lost: c.barred[id], StoreFence: c.fence, Loss: &vote, Granted: granted, Hears: new(false)}
}

// declare runs a command, whose calls go through send.
func (c *cluster) declare(id wire.NodeID, send func(wire.NodeID, wire.NodeCall) *wire.NodeReply) error {
	d, err := loss.Survey(c.Members, id, func(nodes []wire.Member, call wire.NodeCall) (answers []loss.Answer) {
		for _, node := range nodes {
			answer := loss.Answer{Node: node, Reply: send(node.ID, call)}
			if answer.Reply == nil {
				answer.Err = memory.Unavailable
			}
			answers = append(answers, answer)
		}
		return answers
	})
	if err == nil {
		_, err = d.Carry()
	}
	return err
}

func (c *cluster) without(down ...wire.NodeID) func(wire.NodeID, wire.NodeCall) *wire.NodeReply {
	return func(to wire.NodeID, call wire.NodeCall) *wire.NodeReply {
		if slices.Contains(down, to) {
			return nil
		}
		return c.answer(to, call)
	}
}

func (c *cluster) anyBarred(id wire.NodeID) bool {
	return slices.ContainsFunc(c.Control, func(at wire.NodeID) bool { return slices.Contains(c.barred[at], id) })
}

// barredByAThird leaves out the bars of nodes 4 and 5 on each other.
func (c *cluster) barredByAThird(id wire.NodeID) bool {
	return slices.Contains(slices.Concat(c.barred[1], c.barred[2], c.barred[3]), id)
}

func (c *cluster) anyListed(id wire.NodeID) bool {
	return slices.ContainsFunc(c.Control, func(at wire.NodeID) bool { return slices.Contains(c.votes[at].Nodes, id) })
}

func TestARefusalChangesNothingAndAnUnfinishedDeclarationResumes(t *testing.T) {
	c := newCluster()
	for _, step := range []struct {
		id     wire.NodeID
		down   []wire.NodeID
		want   error
		barred bool
	}{
		{9, nil, memory.NotFound, false},
		{4, nil, memory.Conflict, false},
		{4, []wire.NodeID{3, 4, 5}, memory.Unavailable, false},
		{4, []wire.NodeID{4, 5}, memory.OutcomeUnknown, true},
		{5, []wire.NodeID{4, 5}, memory.Conflict, false},
		{4, []wire.NodeID{4}, nil, true},
		{2, []wire.NodeID{2, 4}, nil, true},
	} {
		err := c.declare(step.id, c.without(step.down...))
		if !errors.Is(err, step.want) || c.anyBarred(step.id) != step.barred || c.anyListed(step.id) != step.barred {
			t.Fatalf("%+v: got %v, with %v barred and the votes %v", step, err, c.barred, c.votes)
		}
	}
}

func TestADeclarationIsNotDoneWithoutANodeThatHasJoinedMeanwhile(t *testing.T) {
	c := newCluster()
	grown := &wire.Map{Version: 2, Control: c.Control[:4], Members: c.Members[:4]}
	c.Map = &wire.Map{Version: 1, Control: c.Control[:3], Members: c.Members[:3]}
	confirmed := func() bool {
		return loss.Confirmed(c.Map, func(by wire.NodeID) bool { return slices.Contains(c.barred[by], 2) })
	}
	err := c.declare(2, func(to wire.NodeID, call wire.NodeCall) *wire.NodeReply {
		if call.Loss.Ballot > 0 {
			c.Map = grown
		}
		return c.without(2)(to, call)
	})
	if !errors.Is(err, memory.OutcomeUnknown) || confirmed() {
		t.Fatalf("with node 4 untold, got %v, and the bars %v", err, c.barred)
	}
	if err := c.declare(2, c.without(2)); err != nil || !confirmed() {
		t.Errorf("the repeat got %v, and the bars %v", err, c.barred)
	}
}

// The control group may have admitted a node, and stopped before that could start.
func TestNodesThatHoldNothingHaveNoVote(t *testing.T) {
	c := newCluster()
	c.Control = []wire.NodeID{1, 4, 5}
	if err := c.declare(4, c.without(4, 5)); !errors.Is(err, memory.Unavailable) || c.anyListed(4) {
		t.Errorf("with one holder and two others up, got %v", err)
	}
	if err := c.declare(4, c.without(2, 3, 4)); !errors.Is(err, memory.OutcomeUnknown) || !c.anyBarred(4) {
		t.Errorf("with two holders up, got %v", err)
	}
}

// Node 4 is dead. An older command has declared it, which nodes of store version 2 did not
// record, and its last step reaches the nodes only after another has run.
func TestBelowTheFloorAnUnfinishedDeclarationStillCounts(t *testing.T) {
	c := newCluster()
	c.fence = 2
	if err := c.declare(5, c.without(4, 5)); !errors.Is(err, memory.Unavailable) || c.anyListed(5) || c.anyBarred(5) {
		t.Errorf("got %v, with %v barred and the votes %v", err, c.barred, c.votes)
	}
	// One that has barred its node may go on, and a silent node that every group can spare is no obstacle.
	c.barred[1] = []wire.NodeID{4}
	if err := c.declare(4, c.without(4, 5)); !errors.Is(err, memory.OutcomeUnknown) || len(c.barred[2]) == 0 {
		t.Errorf("the repeat got %v", err)
	}
	c = newCluster()
	c.fence = 2
	if err := c.declare(4, c.without(2, 4)); !c.anyBarred(4) {
		t.Errorf("with node 2 down, got %v", err)
	}
}

// Each operator reaches the node that the other declares.
func TestNoLossIsDeclaredBesideAnOldNode(t *testing.T) {
	for _, fence := range []memory.Version{2, memory.StrictVersion} {
		for _, old := range [][]wire.NodeID{{1, 2, 3, 4, 5}, {1, 2, 3}, {1, 2}, {5}} {
			c := newCluster()
			c.fence, c.old = fence, old
			var second error
			overtaken := false
			first := c.declare(4, func(to wire.NodeID, call wire.NodeCall) *wire.NodeReply {
				if call.DeclareLost != 0 && !overtaken {
					overtaken, second = true, c.declare(5, c.without(5))
				}
				return c.without(4)(to, call)
			})
			if !errors.Is(first, memory.BelowFloor) || c.anyBarred(4) || c.anyBarred(5) || c.anyListed(4) {
				t.Errorf("with the old nodes %v: got %v and %v, and the nodes bar %v", old, first, second, c.barred)
			}
		}
	}
}

// A later declaration may not reach the one node that has barred it.
func TestANodeThatIsBarredAfterTheSurveyStaysListed(t *testing.T) {
	c := newCluster()
	var late wire.NodeCall
	_ = c.declare(4, func(to wire.NodeID, call wire.NodeCall) *wire.NodeReply {
		if call.DeclareLost != 0 {
			late = call
			return nil
		}
		return c.without(4)(to, call)
	})
	err := c.declare(2, func(to wire.NodeID, call wire.NodeCall) *wire.NodeReply {
		if to == 1 && call.Loss.Ballot > 0 && !c.anyBarred(4) {
			c.answer(1, late)
		}
		return c.without(2)(to, call)
	})
	if !c.anyBarred(4) || !slices.Equal(c.votes[3].Nodes, []wire.NodeID{2, 4}) {
		t.Errorf("got %v, with %v barred and the votes %v", err, c.barred, c.votes)
	}
}

// Operators declare nodes 4 and 5 at once, and the shard can spare only one. Their
// calls take turns at random, and some are lost, repeated or arrive much later.
//
// A declaration may take the other's node off the list, if only its own subject can have barred that.
// So the one that is lost may still bar the one that stays, but no survivor does.
func TestRivalDeclarationsNeverEndAMajority(t *testing.T) {
	longtest.Mark(t)
	outcomes := map[memory.Code]int{}
	for seed := range uint64(20_000) {
		c, dice := newCluster(), rand.New(rand.NewPCG(seed, 0))
		var late []func()
		results := map[wire.NodeID]error{}
		operator := func(id wire.NodeID) func() (struct{}, bool) {
			step, _ := iter.Pull(func(yield func(struct{}) bool) {
				results[id] = c.declare(id, func(to wire.NodeID, call wire.NodeCall) *wire.NodeReply {
					if yield(struct{}{}); to == id {
						return nil
					}
					switch dice.IntN(24) {
					case 0:
						late = append(late, func() { c.answer(to, call) })
						return nil
					case 1:
						c.answer(to, call)
						return nil
					case 2:
						c.answer(to, call)
					}
					return c.answer(to, call)
				})
			})
			return step
		}
		for running := []func() (struct{}, bool){operator(4), operator(5)}; len(running) > 0; {
			i := dice.IntN(len(running))
			if _, more := running[i](); !more {
				running = slices.Delete(running, i, i+1)
			}
		}
		for _, arrive := range late {
			arrive()
		}
		for id, err := range results {
			outcomes[memory.CodeOf(err)]++
			if refused := err != nil && !errors.Is(err, memory.OutcomeUnknown); refused && (c.anyBarred(id) || c.anyListed(id)) {
				t.Fatalf("seed %d: node %d is barred or listed, after %v", seed, id, err)
			}
		}
		_, _ = c.declare(4, c.without(4, 5)), c.declare(5, c.without(4, 5))
		if c.barredByAThird(4) == c.barredByAThird(5) {
			t.Fatalf("seed %d: after %v and two repeats, the nodes bar %v", seed, results, c.barred)
		}
	}
	for _, code := range []memory.Code{"", memory.Conflict, memory.Unavailable, memory.OutcomeUnknown} {
		if outcomes[code] == 0 {
			t.Errorf("no command ended with %q", code)
		}
	}
}
