package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An older leader logs any verb, and its replicas store their refusal word for word.
func TestAVerbIsUnknownToTheLogBelowItsVersion(t *testing.T) {
	const refusalOfVersion4 = `there is no verb "backups/adopt"; the caller may be newer than the storage nodes`
	adopt := wire.Call{Verb: wire.AdoptTarget}
	for _, verb := range []wire.Verb{wire.SetTarget, wire.RestoreBackup} {
		before := wire.Call{Verb: verb, Backup: atTarget}
		withBackups(t, memory.MendedVersion, before).refused(adopt, memory.InvalidRequest, refusalOfVersion4)
		withBackups(t, memory.PlainVersion, before).refused(adopt, memory.Conflict, "backup")
	}
}
