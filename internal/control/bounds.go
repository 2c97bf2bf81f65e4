package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/wire"
)

// The leader checks these bounds before it logs a call, so they hold beside
// replicas of any store version. Sizes are of the JSON, in which one byte of a
// name can take six.
const (
	maxCallBytes = 64 << 10
	maxVerbBytes = 64

	// What calls add up to. A view holds all of it, and must fit a frame beside the shards.
	maxKeysBytes       = 6 << 20
	maxPoliciesBytes   = 1 << 20
	maxMigrationsBytes = 2 << 20
	maxMembersBytes    = 2 << 20
)

// vet returns a call as it is to be logged, and its size, or refuses one that is
// wrong whatever the state. Any key may call about leases, so those calls keep only
// what their verb reads.
func vet(call *wire.Call) (_ wire.Call, size int, _ *memory.Error) {
	if len(call.Verb) > maxVerbBytes {
		return wire.Call{}, 0, errNoVerb(call.Verb)
	}
	vetted := *call
	if !call.Verb.Administers() && call.Lease != nil {
		vetted = wire.Call{Verb: call.Verb, By: call.By, Lease: lease.Clip(call.Lease)}
		if call.Verb != wire.GrantLease {
			vetted.Lease.Process = ""
		}
	}
	if size = len(wire.JSON(vetted)); size > maxCallBytes {
		return wire.Call{}, 0, memory.Errorf(memory.TooLarge, "the call has %d bytes as JSON; the limit is %d", size, maxCallBytes)
	}
	return vetted, size, check(&vetted)
}

// makeRoom refuses a call that would add to something which is full. It may take
// something out of a call about a lease instead.
func (m *Machine) makeRoom(call *wire.Call, leases *lease.Forecast) *memory.Error {
	if m.recall(call.ID) != nil { // a repeat gets its first outcome
		return nil
	}
	switch call.Verb {
	case wire.GrantLease:
		return leases.Grant(call.Lease, call.By.Key)
	case wire.RenewLease:
		leases.Renew(call.Lease, call.By.Key)
	case wire.CreateKey:
		return roomIn("keys", m.keys.Live, maxKeysBytes, "revoke some, or confine them by shorter names")
	case wire.SetPolicy:
		if all := slices.Concat(m.policies.Waiting, m.policies.Ordered.Active); !slices.ContainsFunc(all, in(call.Policy.Namespace)) {
			return roomIn("policies", all, maxPoliciesBytes, "delete one, or cover several namespaces by their parent")
		}
	case wire.StartMigration:
		if m.find(call.Migration.Name) < 0 {
			return roomIn("migrations", m.migrationSpecs(), maxMigrationsBytes, "start this one under the name of a dry run or a refused one")
		}
	case wire.JoinNode:
		if m.named(call.Node) == nil {
			return roomIn("nodes, past and present,", m.cluster.Members, maxMembersBytes, "let this one take a member's place, with --id")
		}
	default:
	}
	return nil
}

func roomIn[T any](plural string, all []T, most int, remedy string) *memory.Error {
	if size := len(wire.JSON(all)); size >= most {
		return memory.Errorf(memory.TooLarge, "the cluster's %d %s take %d bytes, and the limit is %d; %s", len(all), plural, size, most, remedy)
	}
	return nil
}

func (m *Machine) migrationSpecs() (specs []wire.Migration) {
	for _, g := range m.migrations {
		specs = append(specs, g.Order.Migration)
	}
	return specs
}

func errNoVerb(verb wire.Verb) *memory.Error {
	return invalid("there is no verb %.64q; the caller may be newer than the storage nodes", verb)
}
