package api

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The replies of the admin paths are the status types of package wire.

// Fleet names a fleet, to read its floor or withdraw a raise.
type Fleet struct {
	Fleet memory.Fleet `json:"fleet"`
}

// Raise starts a raise of a floor, or reports on it.
type Raise struct {
	Fleet
	Version memory.Version `json:"version"`
	Evict   bool           `json:"evict,omitzero"`
}

// Proofs is every stored drain proof, oldest first.
type Proofs struct {
	Proofs []wire.DrainProof `json:"proofs"`
}

// Raises is every past raise in brief, oldest first.
type Raises struct {
	Raises []wire.PastRaise `json:"raises"`
}

// Proof names the drain proof of one raise.
type Proof struct {
	Fleet
	Version memory.Version `json:"version"`
}

// StartMigration starts a migration, or reports on it.
type StartMigration struct {
	wire.Migration
	DryRun        bool     `json:"dry_run,omitzero"`
	RowsPerSecond *int     `json:"rows_per_second,omitzero"`
	HandTo        []string `json:"hand_to,omitzero"`
}

// Migration names a migration, to read or commit it.
type Migration struct {
	Name string `json:"name"`
}

// Pace pauses, resumes or throttles a migration. A nil field stays as it is.
type Pace struct {
	Migration
	Paused        *bool `json:"paused,omitzero"`
	RowsPerSecond *int  `json:"rows_per_second,omitzero"`
}

// Rollback starts a migration's rollback, or reports on it.
type Rollback struct {
	Migration
	Evict bool `json:"evict,omitzero"`
}

// Located is the name of the row that a collision points to, or nil if that
// row is gone. The request is a wire.RowRef.
type Located struct {
	Name *Name `json:"name"`
}

// Policy names a policy, to delete it.
type Policy struct {
	Namespace []string `json:"namespace"`
}

// SetPolicy sets a policy, or reports on it.
type SetPolicy struct {
	Policy
	MaxTTLSeconds int64          `json:"max_ttl_seconds"`
	Version       memory.Version `json:"version"`
	CurrentNames  bool           `json:"current_names,omitzero"`
	Confirm       bool           `json:"confirm,omitzero"`
}

func (f *Fleet) check() *memory.Error {
	if f.Fleet != memory.AppFleet && f.Fleet != memory.StoreFleet {
		return invalid(`fleet must be "app" or "store"`)
	}
	return nil
}

func (r *Raise) check() *memory.Error { return cmp.Or(r.Fleet.check(), checkVersion(r.Version)) }

func (m *Migration) check() *memory.Error { return memory.CheckText("name", m.Name) }

func (m *StartMigration) check() *memory.Error {
	return cmp.Or(memory.CheckText("name", m.Name), checkVersion(m.Version))
}

// A policy on the root would cut the life of every memory, which a forgotten
// field must not do.
func (p *Policy) check() *memory.Error {
	if p.Namespace == nil {
		return invalid("namespace is missing; give the list of labels that the policy covers")
	}
	return nil
}

func (p *SetPolicy) check() *memory.Error {
	return cmp.Or(p.Policy.check(), checkSeconds("max_ttl_seconds", float64(p.MaxTTLSeconds)), checkVersion(p.Version))
}

func checkVersion(version memory.Version) *memory.Error {
	if version == 0 {
		return invalid("version is missing or 0; versions count from 1")
	}
	return nil
}
