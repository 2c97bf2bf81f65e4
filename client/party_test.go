package client

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

func listOf(owner string, limit int) *session.Request {
	return &session.Request{Owner: owner, Ops: []wire.Op{{Kind: wire.List, Limit: limit}}}
}

func TestAPartyHasTheLatestDeadlineOfItsReads(t *testing.T) {
	now := time.Now()
	within := func(d time.Duration) context.Context {
		ctx, cancel := context.WithDeadline(t.Context(), now.Add(d))
		t.Cleanup(cancel)
		return ctx
	}
	soon, late, never := within(time.Millisecond), within(time.Hour), t.Context()
	for i, each := range [][3]context.Context{{soon, late, late}, {late, soon, late}, {soon, never, never}, {never, soon, never}} {
		var place meetingPlace
		place.join(each[0], new(Client), listOf("ana", 1))
		p, _ := place.join(each[1], new(Client), listOf("ana", 1))
		got, has := p.ctx.Deadline()
		if want, wanted := each[2].Deadline(); has != wanted || !got.Equal(want) {
			t.Errorf("party %d has %v, want %v", i, got, want)
		}
	}
}

func TestOnlyLikeReadsJoin(t *testing.T) {
	var place meetingPlace
	c := new(Client)
	joins := func(c *Client, r *session.Request) bool {
		p, _ := place.join(t.Context(), c, r)
		return p != nil
	}
	joins(c, listOf("ana", 20))
	for what, joined := range map[string]bool{
		"another owner's":   joins(c, listOf("bo", 20)),
		"another key's":     joins(c.WithKey("key"), listOf("ana", 20)),
		"another version's": joins(c.As(2, ""), listOf("ana", 20)),
		"another caller's":  joins(c.As(0, "caller"), listOf("ana", 20)),
		"a huge":            joins(c, listOf("ana", math.MaxInt)),
		"a sorting":         mayJoin(&wire.Op{Kind: wire.List, Limit: 20, Order: new(wire.KeyOrder)}),
	} {
		if joined {
			t.Errorf("%s list has joined", what)
		}
	}
	if !joins(c, listOf("ana", 20)) {
		t.Error("a like one has not")
	}
}

func TestARefusalOfAPartyReachesNoReadWhoseTimeHasRunOut(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	p, _ := new(meetingPlace).join(ctx, new(Client), listOf("ana", 1))
	end()
	p.share(session.ErrGoAlone)
	close(p.done)
	if replied, err := p.await(ctx); replied || err != nil {
		t.Errorf("it does not go alone, and gets %v", err)
	}
}
