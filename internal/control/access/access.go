// Package access decides who may do what.
//
// Storage nodes enforce it, on every frame. A gateway hands on its caller's key
// and has no rights to memories of its own, so all doors share this one check.
package access

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Standing is what a connection proves by itself.
type Standing uint8

// The standings.
const (
	// Plain is any connection to a node without TLS, whose network is trusted. It may
	// be a peer or a gateway, and may do everything until the first key is made.
	Plain Standing = iota
	// Stranger has TLS, and no certificate of the cluster.
	Stranger
	// Gateway may keep leases and watch the cluster.
	Gateway
	// Node may do everything, as it could by writing the log.
	Node
	// Undated has the nodes' certificate, which is out of date by the clock of a node that
	// has yet to agree on the time. It may only help that node to do so, and to rejoin.
	Undated
	// OutOfDate has any other certificate of the cluster that is not valid now, or has been barred. It may do nothing.
	OutOfDate
)

var errOutOfDate = memory.Errorf(memory.Unavailable, "the caller's certificate is below the certificate floor, or by the node's time has expired or is not yet valid; renew it, or check the node's clock")

// MayMail reports whether the connection may speak for a storage node.
func (s Standing) MayMail() bool { return s == Plain || s == Node || s == Undated }

// A Caller is the sender of one frame. The zero Caller may do nothing.
type Caller struct {
	key      *key
	almighty string // why it needs no key, if it does not
	servant  bool   // a process of the cluster, acting for itself
	keys     uint64 // the revision of the keys that it was identified by
}

var errNoKey = memory.Errorf(memory.Unauthenticated,
	"the API key is missing, wrong or revoked; send one that `lethe key create` made for this cluster")

func forbidden(format string, args ...any) *memory.Error {
	return memory.Errorf(memory.Forbidden, format, args...)
}

// Identify returns who sent a frame. One that comes with a key, even an empty
// one, is judged by that alone, so a gateway never lends a caller its own standing.
func (r *Keyring) Identify(s Standing, credential *wire.Credential) (Caller, *memory.Error) {
	caller, err := r.identify(s, credential)
	caller.keys = r.Revision
	return caller, err
}

func (r *Keyring) identify(s Standing, credential *wire.Credential) (Caller, *memory.Error) {
	switch {
	case s == Plain && r.Revision == 0:
		return Caller{almighty: "anyone, before the first key"}, nil
	case s == Undated || s == OutOfDate:
		return Caller{}, errOutOfDate
	case credential != nil:
		if k := r.byDigest[credential.Digest()]; k != nil {
			return Caller{key: k}, nil
		}
	case s == Node:
		return Caller{almighty: "a node's certificate"}, nil
	case s != Stranger:
		return Caller{servant: true}, nil
	}
	return Caller{}, errNoKey
}

// Actor names the caller for the audit trail.
func (c Caller) Actor() wire.Actor {
	if c.key == nil {
		return wire.Actor{Name: c.almighty}
	}
	return wire.Actor{Key: c.key.ID, Name: c.key.Name}
}

// Owner returns the one owner that the caller is confined to, if there is one.
func (c Caller) Owner() string {
	if c.key == nil {
		return ""
	}
	return c.key.Owner
}

// Has refuses a caller that has none of the roles.
func (c Caller) Has(roles ...wire.Role) *memory.Error {
	switch {
	case c.almighty != "":
		return nil
	case c.key == nil:
		return errNoKey
	case slices.ContainsFunc(roles, func(role wire.Role) bool { return slices.Contains(c.key.Roles, role) }):
		return nil
	}
	return forbidden("key %s lacks the role %s; use one that has it", c.key.ID, roles[0])
}

// MayWatch refuses a caller that may not see the cluster's state.
func (c Caller) MayWatch() *memory.Error {
	if c.servant {
		return nil
	}
	return c.Has(wire.AdminRole)
}

// MayCall refuses a call to the control group that is beyond the caller.
func (c Caller) MayCall(verb wire.Verb) *memory.Error {
	switch verb {
	case wire.GrantLease, wire.RenewLease, wire.ReleaseLease, wire.GetFloor:
		if c.key != nil {
			return nil
		}
		return c.MayWatch()
	case wire.GetStatus, wire.GetNode, wire.GetKey, wire.GetBackups, wire.ListTemplates:
		return c.MayWatch()
	case wire.RegisterTemplates:
		return c.MayRegisterTemplates()
	default:
		return c.Has(wire.AdminRole)
	}
}

// Confined reports whether the caller's key reaches only some owners.
func (c Caller) Confined() bool { return c.key != nil && c.key.Owner+c.key.OwnerPrefix != "" }

// Confinement returns the owners that the caller reaches.
func (c Caller) Confinement() wire.Confinement {
	if c.key == nil {
		return wire.Confinement{}
	}
	return c.key.Confinement()
}

// MayRegisterTemplates refuses a caller that cannot save, and so places nothing.
func (c Caller) MayRegisterTemplates() *memory.Error {
	if c.servant {
		return nil
	}
	return c.Has(wire.WriteRole)
}

// MayRequest refuses a request on memories that is beyond the caller.
func (c Caller) MayRequest(req *wire.Request) *memory.Error {
	if c.almighty != "" {
		return nil
	}
	for i := range req.Ops {
		err := c.mayDo(req.Ops[i].Kind, req.Owner)
		if err == nil && req.Ops[i].Renew {
			err = c.mayDo(wire.Touch, req.Owner)
		}
		if err == nil && req.Ops[i].Lists && c.Confined() {
			err = c.errConfined()
		}
		if err != nil {
			return wire.InOp(err, i, len(req.Ops))
		}
	}
	return nil
}

// A Permit shows that a caller's key allows a request.
type Permit struct {
	given bool
	keys  uint64
	key   *key // nil if the caller needs none
}

// Permit holds a request to the caller's roles, owners and rate.
func (c Caller) Permit(req *wire.Request, now time.Duration) (Permit, *memory.Error) {
	operations := len(req.Ops)
	if operations == 1 && req.Ops[0].Kind == wire.Recall { // a step of a write, which must find the rate that it would without
		operations = 0
	}
	if err := cmp.Or(c.MayRequest(req), c.Spend(operations, now)); err != nil {
		return Permit{}, err
	}
	return Permit{true, c.keys, c.key}, nil
}

// Keys returns the revision of the keys that gave the permit.
func (p Permit) Keys() uint64 {
	if !p.given {
		panic("access: a request has no permit")
	}
	return p.keys
}

// MayReach refuses a request that a migration has led to an owner
// that the key may not use. The refusal does not name that owner.
func (p Permit) MayReach(currentOwner string) *memory.Error {
	if p.key == nil || p.key.Reaches(currentOwner) {
		return nil
	}
	return forbidden("a migration has moved this owner's name, and key %s is confined to other owners than the one that it leads to", p.key.ID)
}

// Confined is the wire.Owners.Bytes of those whom the key may use.
func (p Permit) Confined() int {
	switch {
	case p.key == nil:
		return 0
	case p.key.Owner != "":
		return len(p.key.Owner) + 1
	}
	return len(p.key.OwnerPrefix)
}

// KeyID is empty if the caller needs no key.
func (p Permit) KeyID() wire.KeyID {
	if p.key == nil {
		return ""
	}
	return p.key.ID
}

// MayRead reports whether the key may be told the names of records.
func (p Permit) MayRead() bool { return p.key == nil || slices.Contains(p.key.Roles, wire.ReadRole) }

func (c Caller) mayDo(kind wire.OpKind, owner string) *memory.Error {
	roles := []wire.Role{wire.ReadRole}
	switch {
	case kind == wire.Recall: // a step of a write
		roles = []wire.Role{wire.WriteRole, wire.EraseRole}
	case kind == wire.GetPurge:
		roles = []wire.Role{wire.EraseRole, wire.ReadRole, wire.AdminRole}
	case kind.Erases(), kind == wire.ReopenOwner: // a key that only writes must not undo a closing
		roles[0] = wire.EraseRole
	case kind.Writes(), kind == wire.GetTraces:
		roles[0] = wire.WriteRole
	}
	if err := c.Has(roles...); err != nil {
		return err
	}
	switch k := c.key; {
	case k.Owner == "" && k.OwnerPrefix == "":
	case kind == wire.GetPurge && owner == "": // it takes a receipt, and shows no name
	case kind == wire.ListOwners || kind == wire.Locate:
		return c.errConfined()
	case !k.Reaches(owner):
		return forbidden("key %s is confined to other owners than this one", k.ID)
	}
	return nil
}

func (c Caller) errConfined() *memory.Error {
	return forbidden("key %s is confined to some owners, and this looks across all", c.key.ID)
}
