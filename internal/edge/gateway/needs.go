package gateway

import (
	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// needsOf returns a body's owner, the kinds of its operations and whether they renew, which
// is all that a key is judged by. It is empty for a body that is about no memories.
func (g *gateway) needsOf(body any) wire.Request {
	switch body := body.(type) {
	case *api.Put:
		return needs(body.Owner, wire.Put)
	case *api.Get:
		return renewingIf(body.RefreshTTL, needs(body.Owner, wire.Get))
	case *api.List:
		return renewingIf(body.RefreshTTL, needs(body.Owner, wire.List))
	case *api.Search:
		return renewingIf(body.RefreshTTL, needs(body.Owner, wire.Search))
	case *api.Import:
		return needs(body.Owner, wire.Put)
	case *api.Touch:
		return needs(body.Owner, wire.Touch)
	case *api.Erase:
		return needs(body.Owner, wire.EraseKey)
	case *api.Reopen:
		return needs(body.Owner, wire.ReopenOwner)
	case *api.ListNamespaces:
		return needs(body.Owner, wire.ListNamespaces)
	case *api.ListRevisions:
		return needs(body.Owner, wire.ListRevisions)
	case *api.GetStats:
		return needs(body.Owner, wire.GetStats)
	case *api.ListOwners:
		return needs("", wire.ListOwners)
	case *api.ListErasures:
		return wire.Request{Ops: []wire.Op{{Kind: wire.GetPurge, Lists: true}}}
	case *api.GetReceipt:
		return needs("", wire.GetPurge)
	case *client.RowRef:
		return needs("", wire.Locate)
	case *api.Batch:
		batch := wire.Request{Owner: body.Owner, Ops: make([]wire.Op, len(body.Operations))}
		for i, op := range body.Operations {
			batch.Ops[i].Kind, batch.Ops[i].Renew = kindOf(op), op.Renews()
		}
		return batch
	case *api.PutItem:
		return needsAtHome(wire.Put)(g.Templates.homeOf(body.Namespace))
	case *api.GetItem:
		return renewingIf(body.RefreshTTL, needsAtHome(wire.Get)(g.Templates.homeOf(body.Namespace)))
	case *api.ItemName:
		return needsAtHome(wire.EraseKey)(g.Templates.homeOf(body.Namespace))
	case *api.SearchItems:
		return renewingIf(body.RefreshTTL, needsAtHome(wire.Search)(g.Templates.homeOfPrefix(body.Prefix, false)))
	case *api.ListItemNamespaces:
		return needsAtHome(wire.ListNamespaces)(g.Templates.homeOfPrefix(body.Prefix, true))
	}
	return wire.Request{}
}

func needs(owner string, kind wire.OpKind) wire.Request {
	return wire.Request{Owner: owner, Ops: []wire.Op{{Kind: kind}}}
}

func renewingIf(refresh bool, read wire.Request) wire.Request {
	for i := range read.Ops {
		read.Ops[i].Renew = refresh
	}
	return read
}

// needsAtHome leaves a namespace that has no home to its handler, which refuses it.
func needsAtHome(kind wire.OpKind) func(home, error) wire.Request {
	return func(h home, err error) wire.Request {
		if err != nil {
			return wire.Request{}
		}
		return needs(h.owner, kind)
	}
}

func kindOf(op api.Operation) wire.OpKind {
	switch {
	case op.Erase != nil:
		return wire.EraseKey
	case op.Writes():
		return wire.Put
	}
	return wire.Get
}
