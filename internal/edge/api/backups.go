package api

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The paths of backups. Each replies with a wire.Backups.
const (
	PathBackupsGet     = "/v1/admin/backups/get"
	PathBackupsSet     = "/v1/admin/backups/set"
	PathBackupsTake    = "/v1/admin/backups/take"
	PathBackupsAdopt   = "/v1/admin/backups/adopt"
	PathBackupsStop    = "/v1/admin/backups/stop"
	PathBackupsRestore = "/v1/admin/backups/restore"
)

// SetTarget starts regular backups, or changes their periods.
type SetTarget struct {
	Location         string `json:"location"`
	EverySeconds     int64  `json:"every_seconds,omitzero"`
	RetentionSeconds int64  `json:"retention_seconds,omitzero"`
	Plain            bool   `json:"plain,omitzero"`
	LagSeconds       int64  `json:"lag_seconds,omitzero"`
}

// StopBackups gives up the target.
type StopBackups struct {
	TargetLost bool `json:"target_lost,omitzero"`
}

// Restore starts a restore, or reports on it.
type Restore struct {
	Location  string     `json:"location"`
	Backup    *time.Time `json:"backup,omitzero"`
	Until     *time.Time `json:"until,omitzero"`
	Rehearsal bool       `json:"rehearsal,omitzero"`

	ClocksWereAhead bool `json:"clocks_were_ahead,omitzero"`

	// As in client.RestoreOptions.
	LostAt          *time.Time `json:"lost_at,omitzero"`
	AcceptEarlyEnds uint64     `json:"accept_early_ends,omitzero"`
	PolicyFollows   [][]string `json:"policy_follows,omitzero"`
	PolicyStays     [][]string `json:"policy_stays,omitzero"`
}

func (t *SetTarget) check() *memory.Error { return memory.CheckText("location", t.Location) }

func (r *Restore) check() *memory.Error { return memory.CheckText("location", r.Location) }
