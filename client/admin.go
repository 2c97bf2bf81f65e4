package client

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// The types of the admin calls. They marshal to the JSON of the HTTP API.
type (
	// Status is the whole cluster as the control group sees it.
	Status = wire.Status
	// A Fleet is a set of processes that share a floor.
	Fleet = memory.Fleet
	// FloorStatus is one fleet's floor, with the holdouts of a raise under way.
	FloorStatus = wire.FloorStatus
	// A DrainProof shows that nothing below a floor can still act.
	DrainProof = wire.DrainProof
	// A PastRaise is a DrainProof in brief.
	PastRaise = wire.PastRaise
	// A Migration is a change of layout.
	Migration = wire.Migration
	// A Pattern describes the names on one side of a Migration.
	Pattern = wire.Pattern
	// MigrationStatus is a migration's state, counts and refusal.
	MigrationStatus = wire.MigrationStatus
	// A RowRef points to a record without naming it. See Client.Locate.
	RowRef = wire.RowRef
	// PolicyStatus is a lifetime policy and how far its last change has come.
	PolicyStatus = wire.PolicyStatus
	// A NodeID names a storage node.
	NodeID = wire.NodeID
	// A Member is a storage node's entry in the shard map.
	Member = wire.Member
	// NodeState is a node's own account of itself.
	NodeState = wire.NodeReply
)

// The fleets.
const (
	AppFleet   = memory.AppFleet
	StoreFleet = memory.StoreFleet
)

// The values of FloorStatus.State.
const (
	Draining = wire.Draining
	Fencing  = wire.Fencing
	Raised   = wire.Raised
)

// The values of MigrationStatus.State.
const (
	Preparing   = wire.Preparing
	Moving      = wire.Moving
	Moved       = wire.Moved
	Committing  = wire.Committing
	Committed   = wire.Committed
	RollingBack = wire.RollingBack
	RolledBack  = wire.RolledBack
	Refused     = wire.Refused
	Counted     = wire.Counted
)

// The values of PolicyStatus.State.
const (
	PolicyWaiting = wire.PolicyWaiting
	PolicyActive  = wire.PolicyActive
	PolicyDeleted = wire.PolicyDeleted
)

// Unthrottled is the number of rows per second that lets a migration go as fast as it can.
const Unthrottled = wire.Unthrottled

// MigrationOptions say how a migration starts.
type MigrationOptions struct {
	DryRun        bool // only count what would move and what collides
	RowsPerSecond int  // per node; the cluster's default if zero

	// HandTo has the prefixes of owners whose confined keys are meant to gain the renamed owners.
	HandTo []string
}

// A Pace changes how a migration runs. A nil field stays as it is.
type Pace struct {
	Paused        *bool
	RowsPerSecond *int
}

// A Policy caps the lifetime of records in a namespace, from their last write.
type Policy struct {
	Namespace     []string
	MaxTTLSeconds int64
	Version       Version // the app floor at which it switches on
	// CurrentNames covers what the namespace shows, and never reaches back through a re-key.
	CurrentNames bool
	// Confirm accepts what a policy in doubt covers, and takes a label such as * as plain text.
	Confirm bool
}

// Status reports on the whole cluster. Like all admin calls, it takes no lease
// and so works at any version.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.GetStatus})
	return reply.Status, err
}

// RaiseFloor starts to raise a fleet's floor; a repeat reports on it. With evict,
// leases below the version are not renewed.
func (c *Client) RaiseFloor(ctx context.Context, fleet Fleet, version Version, evict bool) (*FloorStatus, error) {
	if fleet == memory.StoreFleet && evict {
		status, err := c.Status(ctx)
		if err == nil {
			err = status.CheckEviction(version)
		}
		if err != nil {
			return nil, err
		}
	}
	reply, err := c.control(ctx, wire.Call{Verb: wire.RaiseFloor, Fleet: fleet, Version: version, Evict: evict})
	return reply.Floor, err
}

// WithdrawRaise calls off a raise whose fence has not begun. Without a raise under
// way it gets ErrConflict, unless the floor shuts out no version.
func (c *Client) WithdrawRaise(ctx context.Context, fleet Fleet) (*FloorStatus, error) {
	floor, err := c.Floor(ctx, fleet)
	if err != nil {
		return nil, err
	}
	// The cluster also accepts the call once the raise has ended, so the floor must tell.
	target := floor.Target
	if floor.Floor < target {
		reply, err := c.control(ctx, wire.Call{Verb: wire.WithdrawRaise, Fleet: fleet})
		if err != nil {
			return nil, err
		}
		floor = reply.Floor
	}
	if floor.Floor >= target && floor.Floor > 1 {
		return nil, floor.NothingWithdrawn()
	}
	return floor, nil
}

// Floor reports on a fleet's floor.
func (c *Client) Floor(ctx context.Context, fleet Fleet) (*FloorStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.GetFloor, Fleet: fleet})
	return reply.Floor, err
}

// Raises lists the raises of both floors, oldest first.
func (c *Client) Raises(ctx context.Context) ([]PastRaise, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.ListProofs, Brief: true})
	return reply.Raises, err
}

// Proof returns the proof of the raise to a version, or ErrNotFound.
func (c *Client) Proof(ctx context.Context, fleet Fleet, version Version) (*DrainProof, error) {
	if fleet == "" || version == 0 {
		return nil, memory.Errorf(ErrInvalidRequest, "name a proof by both its fleet and its version")
	}
	reply, err := c.control(ctx, wire.Call{Verb: wire.ListProofs, Fleet: fleet, Version: version})
	if err != nil {
		return nil, err
	}
	if len(reply.Proofs) == 0 {
		return nil, memory.Errorf(ErrNotFound, "the %s floor has not been raised to %d; `lethe floor proofs` lists the raises", fleet, version)
	}
	return &reply.Proofs[0], nil
}

// Proofs returns the proof of every raise so far. A large cluster's have megabytes each.
func (c *Client) Proofs(ctx context.Context) ([]DrainProof, error) {
	raises, err := c.Raises(ctx)
	if err != nil {
		return nil, err
	}
	var proofs []DrainProof
	for _, raise := range raises {
		proof, err := c.Proof(ctx, raise.Fleet, raise.Version)
		if err != nil {
			return nil, err
		}
		proofs = append(proofs, *proof)
	}
	return proofs, nil
}

// StartMigration starts a migration; a repeat reports on it, and gets ErrConflict once its rollback has begun.
func (c *Client) StartMigration(ctx context.Context, m Migration, options MigrationOptions) (*MigrationStatus, error) {
	call := wire.Call{Verb: wire.StartMigration, Migration: &m, DryRun: options.DryRun, HandTo: options.HandTo}
	if options.RowsPerSecond != 0 {
		call.RowsPerSecond = &options.RowsPerSecond
	}
	reply, err := c.control(ctx, call)
	if err == nil {
		if err := reply.Migration.CheckStarted(); err != nil {
			return nil, err
		}
	}
	return reply.Migration, err
}

// Migration reports on a migration.
func (c *Client) Migration(ctx context.Context, name string) (*MigrationStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.GetMigration, Name: name})
	return reply.Migration, err
}

// PaceMigration pauses, resumes or throttles a migration.
func (c *Client) PaceMigration(ctx context.Context, name string, pace Pace) (*MigrationStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.PaceMigration, Name: name, Paused: pace.Paused, RowsPerSecond: pace.RowsPerSecond})
	return reply.Migration, err
}

// CommitMigration starts to retire the old names; a repeat reports on it.
func (c *Client) CommitMigration(ctx context.Context, name string) (*MigrationStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.CommitMigration, Name: name})
	return reply.Migration, err
}

// RollBackMigration starts to restore the old names; a repeat reports on it. With
// evict, leases at or above the migration's version are not renewed.
func (c *Client) RollBackMigration(ctx context.Context, name string, evict bool) (*MigrationStatus, error) {
	reply, err := c.control(ctx, wire.Call{Verb: wire.RollBackMigration, Name: name, Evict: evict})
	return reply.Migration, err
}

// SetPolicy sets a namespace's policy; a repeat reports on it.
func (c *Client) SetPolicy(ctx context.Context, p Policy) (*PolicyStatus, error) {
	policy := wire.Policy{Namespace: memory.NewNamespace(p.Namespace...), MaxTTLSeconds: p.MaxTTLSeconds, Version: p.Version}
	naming := wire.Naming{CurrentNames: p.CurrentNames, Confirm: p.Confirm}
	return c.changePolicy(ctx, wire.Call{Verb: wire.SetPolicy, Policy: &policy, Naming: naming})
}

// DeletePolicy removes a namespace's policy; a repeat reports on it. What the
// policy has hidden stays hidden. A namespace that has had none gets ErrNotFound.
func (c *Client) DeletePolicy(ctx context.Context, namespace []string) (*PolicyStatus, error) {
	return c.changePolicy(ctx, wire.Call{Verb: wire.DeletePolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace(namespace...)}})
}

func (c *Client) changePolicy(ctx context.Context, call wire.Call) (*PolicyStatus, error) {
	// JSON would quietly turn invalid UTF-8 into some other namespace.
	if err := call.Policy.Namespace.Check(); err != nil {
		return nil, err
	}
	reply, err := c.control(ctx, call)
	return reply.Policy, err
}

func (c *Client) control(ctx context.Context, call wire.Call) (reply wire.Reply, err error) {
	err = c.link.await(ctx, func(wake func()) *session.Call { return c.link.session.Control(&call, &reply, wake).As(c.key) })
	return reply, err
}

// Members returns the storage nodes as the Client last heard of them. Ping
// brings that up to date.
func (c *Client) Members() []Member { return append([]Member{}, c.link.session.Map().Members...) }

// Node asks the node at an address how it is. It needs no other node.
func (c *Client) Node(ctx context.Context, address string) (*NodeState, error) {
	return c.link.askNode(ctx, address, wire.NodeCall{}, c.key)
}

// AcceptTime gives a node the operator's word for the present, which it asks for after a long stop of the whole cluster.
// It needs no control group. The state shows whether the node has a time now.
func (o Options) AcceptTime(ctx context.Context, address string, present time.Time) (*NodeState, error) {
	return o.askNode(ctx, address, wire.NodeCall{AcceptTime: memory.TimeOf(present)})
}

// Node is Client.Node without a Client, for a cluster that Dial cannot reach.
func (o Options) Node(ctx context.Context, address string) (*NodeState, error) {
	return o.askNode(ctx, address, wire.NodeCall{})
}
