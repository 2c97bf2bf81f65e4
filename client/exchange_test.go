package client

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnotherRequestsReplyIsNotHandedOn(t *testing.T) {
	home, elsewhere := memory.NewNamespace("a"), memory.NewNamespace("b")
	reply := session.Reply{Response: &wire.Response{Results: make([]wire.Result, 1)}}
	reply.Results[0].Records.Add(&memory.Record{Name: memory.Name{Owner: "ana", Namespace: home, Key: "k"}})
	for _, c := range []struct {
		owner string
		op    wire.Op
		want  error
	}{
		{"ana", wire.Op{Kind: wire.Get, Namespace: home, Key: "k"}, nil},
		{"ana", wire.Op{Kind: wire.List}, nil},
		{"bo", wire.Op{Kind: wire.Get, Namespace: home, Key: "k"}, errStrayReply},
		{"ana", wire.Op{Kind: wire.Get, Namespace: home, Key: "other"}, errStrayReply},
		{"ana", wire.Op{Kind: wire.Get, Key: "k"}, errStrayReply},
		{"bo", wire.Op{Kind: wire.List}, errStrayReply},
		{"ana", wire.Op{Kind: wire.Search, Namespace: elsewhere}, errStrayReply},
	} {
		e := newExchange[bool](new(Client), c.owner, 1)
		e.request.Ops[0] = c.op
		e.decodeAll = func(*Client, []wire.Op, session.Reply) (bool, error) { return true, nil }
		if err := e.decode(reply); !errors.Is(err, c.want) || e.result != (c.want == nil) {
			t.Errorf("%s, %+v: handed on: %v, with %v", c.owner, c.op, e.result, err)
		}
	}
}
