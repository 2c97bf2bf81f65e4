package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Limits on what an operator may ask for.
const (
	maxMigrationName = 200
	maxPolicies      = 1000
	maxTTLSeconds    = 100 * 366 * 24 * 60 * 60
	maxRowsPerSecond = 100_000_000
)

// check refuses a call that is wrong whatever the state.
func check(call *wire.Call) *memory.Error {
	switch call.Verb {
	case wire.GrantLease, wire.RenewLease, wire.ReleaseLease:
		return checkLease(call)
	case wire.RaiseFloor:
		return cmp.Or(checkFleet(call.Fleet), checkVersion("version", call.Version))
	case wire.WithdrawRaise, wire.GetFloor:
		return checkFleet(call.Fleet)
	case wire.ListProofs:
		return checkFleet(cmp.Or(call.Fleet, memory.AppFleet))
	case wire.StartMigration:
		return cmp.Or(checkMigration(call.Migration), checkPace(call.RowsPerSecond))
	case wire.GetMigration, wire.PaceMigration, wire.CommitMigration, wire.RollBackMigration:
		return cmp.Or(checkName(call.Name), checkPace(call.RowsPerSecond))
	case wire.JoinNode, wire.GetNode, wire.DrainNode, wire.UndrainNode, wire.RemoveNode, wire.DeclareDestroyed:
		return checkMember(call)
	case wire.CreateKey, wire.RevokeKey, wire.GetKey:
		return checkKey(call)
	case wire.SetPolicy, wire.DeletePolicy:
		return checkPolicy(call)
	case wire.SetTarget, wire.RestoreBackup:
		return checkBackupCall(call.Backup)
	default:
		return nil
	}
}

func invalid(format string, args ...any) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, format, args...)
}

func checkLease(call *wire.Call) *memory.Error {
	switch {
	case call.Lease == nil:
		return invalid("lease is missing")
	case call.Verb == wire.GrantLease:
		return cmp.Or(checkVersion("the app version", call.Lease.Versions.App), checkVersion("the store version", call.Lease.Versions.Store))
	}
	return nil
}

func checkFleet(fleet memory.Fleet) *memory.Error {
	if !slices.Contains(memory.Fleets[:], fleet) {
		return invalid("fleet must be %q or %q", memory.AppFleet, memory.StoreFleet)
	}
	return nil
}

func checkVersion(field string, version memory.Version) *memory.Error {
	if version < 1 {
		return invalid("%s is missing; versions count from 1", field)
	}
	return nil
}

func checkName(name string) *memory.Error {
	if name == "" || len(name) > maxMigrationName {
		return invalid("a migration needs a name of 1 to %d bytes", maxMigrationName)
	}
	return nil
}

func checkMigration(spec *wire.Migration) *memory.Error {
	if spec == nil {
		return invalid("migration is missing; give its name, version, from and to")
	}
	_, err := rekey.Compile(*spec)
	return cmp.Or(checkName(spec.Name), checkVersion("version", spec.Version), err)
}

func checkPace(rows *int) *memory.Error {
	if rows != nil && (*rows < wire.Unthrottled || *rows > maxRowsPerSecond) {
		return invalid("rows_per_second must be from 1 to %d, 0 for the default or %d for no limit", maxRowsPerSecond, wire.Unthrottled)
	}
	return nil
}

func checkPolicy(call *wire.Call) *memory.Error {
	p := call.Policy
	switch {
	case p == nil || p.Namespace.IsRoot(): // a forgotten field must not expire every record
		return invalid("namespace is missing or empty; a policy needs at least one label")
	case call.Verb == wire.DeletePolicy:
		return p.Namespace.Check()
	case p.MaxTTLSeconds < 1 || p.MaxTTLSeconds > maxTTLSeconds:
		return invalid("max_ttl_seconds must be from 1 to %d; to have no cap, delete the policy", maxTTLSeconds)
	}
	return cmp.Or(p.Namespace.Check(), checkVersion("version", p.Version))
}
