package read

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A track is a host whose jobs run when the test says, and the node of their requests.
type track struct {
	Node
	now     time.Duration
	jobs    []func()
	refused int
}

func (t *track) Go(f func())            { t.jobs = append(t.jobs, f) }
func (t *track) Elapsed() time.Duration { return t.now }
func (t *track) Refuse(*memory.Error)   { t.refused++ }

func (t *track) runAll() {
	for ; len(t.jobs) > 0; t.jobs = t.jobs[1:] {
		t.jobs[0]()
	}
}

func TestKeysAndThenOwnersTakeTurnsInTheLanes(t *testing.T) {
	for name, c := range map[string]struct{ owners, keys string }{
		"one owner's burst":   {"aaaaaaz", "kkkkkkk"},
		"a key's many owners": {"abcdefz", "kkkkkkq"},
	} {
		host, order := new(track), ""
		s := NewServer(host, nil, 0, 2)
		for i, owner := range c.owners {
			w := forWrite(string(owner))
			w.Tenant = wire.KeyID(c.keys[i : i+1])
			s.inLane(s.lanes[long], w, func(*admit.Ticket) { order += string(owner) }, nil)
		}
		if host.runAll(); len(order) != len(c.owners) || strings.Index(order, "z") > 2 {
			t.Errorf("%s: they ran as %s", name, order)
		}
	}
}

func TestOneOwnerGetsHalfTheLanesAndIsRefusedAlone(t *testing.T) {
	host, ran := new(track), 0
	s := NewServer(host, nil, 0, 4)
	request := func(owner string, ops ...wire.Op) *Request {
		return &Request{Request: wire.Request{Owner: owner, Ops: append(ops, wire.Op{Kind: wire.Search})}, Node: host, length: long, Deadline: time.Second}
	}
	put := wire.Op{Kind: wire.Put}
	for _, req := range []*Request{request("noisy"), request("noisy"), request("quiet"), request("noisy", put)} {
		s.offLoop(req, func(*pace) { ran++ })
	}
	host.now = time.Second
	if s.lanes[long].Expire(); len(host.jobs) != 2 || host.refused != 1 {
		t.Errorf("%d reads have a lane, and %d are refused", len(host.jobs), host.refused)
	}
	if s.HasRoomFor(request("noisy", put)) || !s.HasRoomFor(request("quiet", put)) {
		t.Error("the wrong owner's batch is refused")
	}
	if host.runAll(); ran != 3 {
		t.Errorf("%d reads have run, and that of a logged write must", ran)
	}
}

func (t *track) ElapsedUnderLock() time.Duration { return t.Elapsed() }
