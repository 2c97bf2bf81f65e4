package remote

import (
	"errors"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

var adminChanges = []string{
	api.PathFloorRaise, api.PathFloorWithdraw, api.PathPolicySet, api.PathPolicyDelete, api.PathKeyCreate, api.PathKeyRevoke,
	api.PathMigrationStart, api.PathMigrationPace, api.PathMigrationCommit, api.PathMigrationRollback,
	api.PathBackupsSet, api.PathBackupsTake, api.PathBackupsAdopt, api.PathBackupsStop, api.PathBackupsRestore,
}

// administers reports whether the request is an operator's, and may change the cluster.
func (r Request) administers() bool { return slices.Contains(adminChanges, r.Path) }

// noteChange takes the end of an exchange.
func (g *Gateway) noteChange(req Request, err error) {
	if refused := memory.CodeOf(err) != "" && !errors.Is(err, memory.OutcomeUnknown); req.administers() && !refused {
		g.changed.Store(true)
	}
}

// Changed reports whether an admin call so far has changed the cluster, or may have.
func (g *Gateway) Changed() bool { return g.changed.Load() }
