package wire_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkAccepted holds a request that passed Check to what a shard takes for granted.
func checkAccepted(t *testing.T, r *wire.Request) {
	t.Helper()
	for _, op := range r.Ops {
		switch {
		case (op.Kind == wire.Put || op.Kind == wire.Touch) && (op.Lifetime.TTL > 0) == (op.Lifetime.Deadline != 0),
			op.Kind == wire.Put && !json.Valid(op.Value),
			op.Kind.Writes() && (r.Owner == "" || r.ID == memory.Hash{}),
			op.Kind == wire.EraseNamespace && op.Namespace.IsRoot(),
			op.Kind >= wire.EraseNamespace && len(r.Ops) > 1,
			op.Limit < 0 || op.Limit > wire.MaxLimit || op.Offset < 0 || op.Offset > wire.MaxOffset:
			t.Fatalf("accepted %+v", r)
		}
	}
}

func TestCheckAcceptsEveryKind(t *testing.T) {
	for kind, op := range validOps() {
		r := request(op)
		if kind == wire.ListOwners || kind == wire.Locate || kind == wire.GetPurge {
			r.Owner = ""
		}
		if err := r.Check(); err != nil {
			t.Errorf("kind %d: %v", kind, err)
		}
		if r.Owner != "" {
			if r.Owner = ""; r.Check() == nil {
				t.Errorf("kind %d needs no owner", kind)
			}
		}
	}
}

func expectRefusal(t *testing.T, r *wire.Request, code memory.Code, cause string) {
	t.Helper()
	if err := r.Check(); err == nil || err.Code != code || !strings.Contains(err.Message, cause) {
		t.Errorf("got %v, want %s with %q", err, code, cause)
	}
}

func TestCheckRefusesOperations(t *testing.T) {
	const invalid = memory.InvalidRequest
	badLabel := memory.NewNamespace("\xff")
	for _, c := range []struct {
		kind  wire.OpKind
		spoil func(*wire.Op)
		code  memory.Code
		cause string
	}{
		{wire.Put, func(op *wire.Op) { op.Lifetime = memory.Lifetime{} }, memory.ExpiryRequired, "lifetime"},
		{wire.Touch, func(op *wire.Op) { op.Lifetime = memory.Lifetime{} }, memory.ExpiryRequired, "lifetime"},
		{wire.Put, func(op *wire.Op) { op.Value = []byte("{") }, invalid, "value"},
		{wire.Put, func(op *wire.Op) { op.Value = make([]byte, memory.MaxValueBytes+1) }, memory.TooLarge, "value"},
		{wire.Put, func(op *wire.Op) { op.Embedding = memory.Vector{1} }, invalid, "embedding"},
		{wire.Put, func(op *wire.Op) { op.Key = "" }, invalid, "key"},
		{wire.Get, func(op *wire.Op) { op.Key = "" }, invalid, "key"},
		{wire.EraseKey, func(op *wire.Op) { op.Key = "" }, invalid, "key"},
		{wire.EraseNamespace, func(op *wire.Op) { op.Namespace = memory.Namespace{} }, invalid, `scope "owner"`},
		{wire.List, func(op *wire.Op) { op.Namespace = badLabel }, invalid, "label"},
		{wire.List, func(op *wire.Op) { op.Limit = 0 }, invalid, "limit"},
		{wire.List, func(op *wire.Op) { op.Only = make([]uint64, wire.MaxLimit+1) }, invalid, "limit"},
		{wire.List, func(op *wire.Op) { op.Filter = []byte("{") }, invalid, "filter"},
		{wire.ListOwners, func(op *wire.Op) { op.Limit = wire.MaxLimit + 1 }, invalid, "limit"},
		{wire.Search, func(op *wire.Op) { op.Offset++ }, invalid, "offset"},
		{wire.Search, func(op *wire.Op) { op.Offset = -1 }, invalid, "offset"},
		{wire.Search, func(op *wire.Op) { op.Query, op.Embedding = "", nil }, invalid, "a query or an embedding"},
		{wire.Search, func(op *wire.Op) { op.Query = "\xff" }, invalid, "query"},
		{wire.Search, func(op *wire.Op) { op.Embedding = make(memory.Vector, 8) }, invalid, "zeros"},
		{wire.ListNamespaces, func(op *wire.Op) { op.MaxDepth = -1 }, invalid, "max_depth"},
		{wire.ListNamespaces, func(op *wire.Op) { op.Suffix = badLabel }, invalid, "label"},
		{wire.Get, func(op *wire.Op) { op.Kind = 0 }, invalid, "unknown operation"},
	} {
		op := validOps()[c.kind]
		c.spoil(&op)
		expectRefusal(t, request(op), c.code, c.cause)
		expectRefusal(t, request(validOps()[wire.Put], op), c.code, "operation 2: ")
	}
}

func TestCheckRefusesRequests(t *testing.T) {
	ops := validOps()
	expectRefusal(t, request(), memory.InvalidRequest, "operations")
	expectRefusal(t, request(slices.Repeat([]wire.Op{ops[wire.Get]}, wire.MaxOps+1)...), memory.TooLarge, "operations")
	for _, kind := range []wire.OpKind{wire.EraseNamespace, wire.EraseOwner, wire.ListOwners, wire.Locate} {
		expectRefusal(t, request(ops[wire.Get], ops[kind]), memory.InvalidRequest, "alone")
	}
	withoutID, withoutTime := request(ops[wire.Get], ops[wire.EraseKey]), request(ops[wire.Put])
	withoutID.ID, withoutTime.NotAfter = memory.Hash{}, 0
	expectRefusal(t, withoutID, memory.InvalidRequest, "needs an id")
	expectRefusal(t, withoutTime, memory.InvalidRequest, "not-after")
}
