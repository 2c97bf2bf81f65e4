package node_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// submit returns where the response to a frame will be.
func (m *member) submit(frame []byte) *wire.Response {
	resp := new(wire.Response)
	m.node.Handle(frame, func(reply []byte) {
		if err := codec.Decode(bytes.Clone(reply), resp); err != nil {
			m.Error(err)
		}
	})
	return resp
}

// Each has to wait out a reader's long validity, and the others'. One that cannot is told to try again.
func TestBatchesThatEraseWhatTheyReadAreAnsweredWhileValid(t *testing.T) {
	c := newCluster(t, 3)
	waiting := map[string][]byte{}
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		c.do(put(key, time.Hour))
		waiting[key] = c.request(get(key), wire.Op{Kind: wire.EraseKey, Key: key})
	}
	leader, list := c.awaitLead(), c.keyed(1, c.owner, wire.Op{Kind: wire.List, Limit: 20})
	c.wait(2 * wire.MaxValidity)
	list.Validity = wire.MaxValidity
	if resp := c.sendWith(new(wire.Credential), list); resp.Validity < wire.MaxValidity-wire.BatchValidity {
		t.Fatalf("the list is valid for only %s", resp.Validity)
	}
	c.until("all are taken", func() bool {
		sent, answers := c.now, map[string]*wire.Response{}
		for _, key := range slices.Sorted(maps.Keys(waiting)) {
			answers[key] = leader.submit(waiting[key])
		}
		c.until("these are answered", func() bool {
			for key, resp := range answers {
				switch {
				case resp.Err != nil && resp.Err.Code == memory.Unavailable:
				case resp.Err == nil && len(resp.Results) == 0:
					continue
				case resp.Err != nil || resp.Results[0].Records.Len() != 1 || c.now-sent >= min(resp.Validity, wire.MaxValidity):
					t.Fatalf("after %s, the batch of %s got %+v", c.now-sent, key, resp)
				default:
					delete(waiting, key)
				}
				delete(answers, key)
			}
			return len(answers) == 0
		})
		return len(waiting) == 0
	})
}

func TestNoRepeatOvertakesABatchThatIsBeingAnswered(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	leader := c.awaitLead()
	frame := c.request(get("k"), put("k", time.Hour))
	first, second := leader.submit(frame), leader.submit(frame)
	c.until("the batch is answered", func() bool { return len(first.Results) > 0 })
	if second.Err == nil || second.Err.Code != memory.Unavailable || first.Results[0].Records.Len() != 1 {
		t.Fatalf("the second attempt got %v, and the first %d records", second.Err, first.Results[0].Records.Len())
	}
	third := leader.submit(frame)
	c.until("a later repeat is answered", func() bool { return third.Settled })
}

func TestAKeyThatOnlyWritesMayAskAFormerPlaceOfItsOwnOwner(t *testing.T) {
	c := newCluster(t, 3)
	leader, credential := c.awaitLead(), wire.Credential{1}
	place := leader.submit(c.request(get("k")))
	c.until("the get is answered", func() bool { return len(place.Results) > 0 })
	ask := func() *memory.Error {
		var resp wire.Response
		frame := c.request(wire.Op{Kind: wire.Recall, Row: wire.RowRef{Place: place.Place}, Key: "id"})
		if err := codec.Decode(leader.exchange(wire.Keyed(&credential, frame)), &resp); err != nil {
			t.Fatal(err)
		}
		return resp.Err
	}
	admin := wire.Credential{2} // the first key must be one
	c.call(wire.Call{Verb: wire.CreateKey, Key: &wire.Key{ID: admin.ID(), Digest: admin.Digest(), KeySpec: wire.KeySpec{Name: "admin", Roles: wire.Roles}}})
	spec := wire.KeySpec{Name: "writer", Roles: []wire.Role{wire.WriteRole}, Owner: c.owner}
	key := &wire.Key{ID: credential.ID(), Digest: credential.Digest(), KeySpec: spec}
	create := wire.Keyed(&admin, wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.CreateKey, Key: key}))
	c.wait(time.Second)
	for _, m := range c.members { // of which one leads the control group
		m.exchange(create)
	}
	c.until("the key is active", func() bool { return c.call(wire.Call{Verb: wire.GetKey, Key: key}).Key.State == wire.KeyActive })
	if err := ask(); err != nil {
		t.Fatal(err)
	}
	c.owner += "-other"
	if err := ask(); err == nil || err.Code != memory.Forbidden {
		t.Fatalf("for another owner it got %v", err)
	}
}
