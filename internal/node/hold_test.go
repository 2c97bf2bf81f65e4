package node_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func moving(from, to []string) wire.Migration {
	return wire.Migration{Name: to[0], Version: 1, From: wire.Pattern{Namespace: &from}, To: wire.Pattern{Namespace: &to}}
}

func (c *cluster) reach(state wire.MigrationState, call wire.Call) {
	c.until("the migration is "+string(state), func() bool { return c.call(call).Migration.State == state })
}

// afterARollback returns a cluster in which an erase of the empty facts is refused while the owner has notes.
func afterARollback(t *testing.T) *cluster {
	c := newCluster(t, 3)
	toFacts := moving([]string{"notes"}, []string{"facts"})
	toFacts.Version, toFacts.From.Key, toFacts.To.Key = 2, new("{id}"), new("note:{id}")
	c.rollBack(toFacts)
	return c
}

var (
	eraseFacts  = inFacts(wire.Op{Kind: wire.EraseNamespace})
	commitFacts = wire.Call{Verb: wire.CommitMigration, Name: "facts"}
	eraseChat   = wire.Op{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace("chat")}
)

func inFacts(op wire.Op) wire.Op {
	op.Namespace = memory.NewNamespace("facts")
	return op
}

// begin hands a node a request, and returns a function that waits for its code.
func (m *member) begin(frame []byte) (await func() memory.Code) {
	var reply []byte
	m.node.Handle(frame, func(answer []byte) { reply = bytes.Clone(answer) })
	return func() memory.Code {
		m.until("the node answers", func() bool { return reply != nil })
		var resp wire.Response
		if err := codec.Decode(reply, &resp); err != nil {
			m.Fatal(err)
		}
		if resp.Err == nil {
			return ""
		}
		return resp.Err.Code
	}
}

func TestAnEraseIsProvedAgainstThePutsAheadOfIt(t *testing.T) {
	c := afterARollback(t)
	leader := c.awaitLead()
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return from == leader.id && letter.Group == c.target
	}
	saved := leader.begin(c.request(in("notes", put("home", time.Hour))))
	c.wait(20 * time.Millisecond) // it is logged, and cannot commit
	erased := leader.begin(c.request(eraseFacts))
	c.wait(20 * time.Millisecond)
	c.loses = nil
	if saved, erased := saved(), erased(); saved != "" || erased != memory.Conflict {
		t.Errorf("the put got %q, and the erase behind it %q", saved, erased)
	}
	if found := c.do(in("notes", get("home"))); found.Records.Len() != 1 {
		t.Error("the acknowledged put is gone")
	}
}

func TestNoPutOvertakesAnEraseThatIsBeingProved(t *testing.T) {
	c := afterARollback(t)
	leader, erase := c.awaitLead(), c.request(eraseFacts)
	erased, saved := leader.begin(erase), leader.begin(c.request(in("notes", put("home", time.Hour))))
	if erased, saved := erased(), saved(); erased != "" || saved != "" {
		t.Errorf("the erase got %q, and the put behind it %q", erased, saved)
	}
	if repeated := leader.begin(erase)(); repeated != "" {
		t.Errorf("a repeat of the erase got %q", repeated)
	}
	if found := c.do(in("notes", get("home"))); found.Records.Len() != 1 {
		t.Error("the acknowledged put is gone")
	}
}

// While the migration is open, chat shows the fact. Once its commit applies, it does not.
func TestAnEraseIsProvedAgainstTheOrdersAheadOfIt(t *testing.T) {
	c := newCluster(t, 3)
	c.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: new(moving([]string{"chat", "facts"}, []string{"facts"}))})
	c.do(inFacts(put("home", time.Hour)))
	leader := c.awaitLead()
	logged := false
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		lost := from == leader.id && letter.Group == c.target && bytes.Contains(letter.Body, []byte(`"`+wire.Commit+`"`))
		logged = logged || lost
		return lost
	}
	c.call(commitFacts)
	c.until("the shard's leader logs the commit", func() bool { return logged })
	erased := leader.begin(c.request(eraseChat))
	c.wait(50 * time.Millisecond)
	c.loses = nil
	if got := erased(); got != "" {
		t.Errorf("the erase behind the commit got %q", got)
	}
	if found := c.do(inFacts(get("home"))); found.Records.Len() != 1 {
		t.Error("the fact is gone")
	}
}

func TestAPolicyAndARekeyAreCheckedOneAfterTheOther(t *testing.T) {
	c := newClusterAt(t, oldestFloor, oldestFloor, oldestFloor)
	calls := []wire.Call{
		{Cluster: c.id, Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace("facts"), MaxTTLSeconds: 60, Version: 2}},
		{Cluster: c.id, Verb: wire.StartMigration, Migration: new(moving([]string{"chat", "facts"}, []string{"facts"}))},
	}
	var codes []memory.Code
	for _, m := range c.members {
		for _, call := range calls {
			m.node.Handle(wire.JSONFrame(wire.ControlFrame, call), func(answer []byte) {
				var reply wire.Reply
				if err := json.Unmarshal(answer, &reply); err != nil {
					t.Error(err)
				}
				codes = append(codes, cmp.Or(reply.Err, new(memory.Error)).Code)
			})
		}
	}
	c.until("all have answered", func() bool { return len(codes) == len(c.members)*len(calls) })
	if !slices.Contains(codes, "") || !slices.Contains(codes, memory.Conflict) {
		t.Errorf("got %q, want the policy set, and the re-key into its namespace refused", codes)
	}
}

func TestARefusedEraseNamesARecordOnlyToAKeyThatMayRead(t *testing.T) {
	c := newCluster(t, 3)
	secret := put("home", time.Hour)
	secret.Namespace = memory.NewNamespace("chat", "facts", "diagnosis")
	c.do(secret)
	for _, m := range []wire.Migration{
		{Name: "paid", Version: 1, From: wire.Pattern{Owner: new("a{id}")}, To: wire.Pattern{Owner: new("paid:{id}")}},
		moving([]string{"chat", "facts"}, []string{"facts"}),
	} {
		c.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: &m})
		c.reach(wire.Committed, wire.Call{Verb: wire.CommitMigration, Name: m.Name})
	}
	admin, reader := c.confine("")
	eraser := &wire.Credential{3}
	c.callWith(admin, wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: eraser.ID(), Digest: eraser.Digest(), KeySpec: wire.KeySpec{Name: "eraser", Roles: []wire.Role{wire.EraseRole}}}})
	c.wait(2 * time.Second)
	for i, key := range []*wire.Credential{reader, eraser} {
		err := c.sendWith(key, c.keyed(byte(i), c.owner, eraseChat)).Err
		if err == nil || err.Code != memory.Conflict || strings.Contains(err.Message, "diagnosis") != (key == reader) {
			t.Errorf("the key that may read (%v) got %v", key == reader, err)
		}
	}
}

// Once the namespace holds a record, a new erase of it would pass.
func TestARepeatOfARefusedEraseIsRefused(t *testing.T) {
	for _, version := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
		c := newClusterAt(t, version, version, version)
		for _, m := range c.members {
			m.kill()
			m.binary = memory.StoreVersion
			m.start()
		}
		note := put("home", time.Hour)
		note.Namespace = memory.NewNamespace("notes")
		c.do(note)
		toFacts := moving([]string{"notes"}, []string{"facts"})
		toFacts.Version, toFacts.From.Key, toFacts.To.Key = 2, new("{id}"), new("note:{id}")
		c.rollBack(toFacts)

		erase := c.keyed(1, c.owner, inFacts(wire.Op{Kind: wire.EraseNamespace}))
		if err := c.sendWith(new(wire.Credential), erase).Err; err == nil || err.Code != memory.Conflict || !strings.Contains(err.Message, `now in ["notes"]`) {
			t.Fatalf("at floor %d the erase got %v", version, err)
		}
		c.do(inFacts(put("trip", time.Hour)))
		if err := c.sendWith(new(wire.Credential), erase).Err; err == nil || err.Code != memory.Conflict {
			t.Errorf("at floor %d its repeat got %v", version, err)
		}
		leader := c.awaitLead()
		leader.kill()
		leader.start()
		if err := c.sendWith(new(wire.Credential), erase).Err; err == nil || err.Code != memory.Conflict {
			t.Errorf("at floor %d, after a restart, its repeat got %v", version, err)
		}
		if found := c.do(inFacts(get("trip"))); found.Records.Len() != 1 {
			t.Errorf("at floor %d a refused erase has taken a later record", version)
		}
		if got := c.codeOf(c.owner, erase.Ops...); got != "" {
			t.Errorf("at floor %d a new erase got %q", version, got)
		}
	}
}
