package gateway

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func testBackups(t *testing.T, c *caller) {
	location := fmt.Sprintf(`{"location": %q}`, t.TempDir())
	until := func(field, want string) {
		devtest.Eventually(t, func() error {
			if status := c.ok(api.PathBackupsGet, `{}`); status.Get(field).Raw != want {
				return fmt.Errorf("%s is not %s in %s", field, want, status.Raw)
			}
			return nil
		})
	}
	c.ok(api.PathBackupsRestore, location).has(t, "restore.state", `"closing"`)
	until("restore.refusal", `"this cluster has held records; restore into a new one"`)

	c.refused(409, memory.Conflict, api.PathBackupsTake, `{}`)
	c.refused(409, memory.Conflict, api.PathBackupsAdopt, `{}`)
	c.refused(400, memory.InvalidRequest, api.PathBackupsSet, `{"location": "s3://key:secret@bucket"}`)
	c.refused(400, memory.InvalidRequest, api.PathBackupsSet, `{"location": "/backups", "every_seconds": 60, "retention_seconds": 100}`)
	c.ok(api.PathBackupsSet, location).has(t, "target.retention_seconds", "604800")
	until("backups.0.complete", "true")
	c.refused(409, memory.Conflict, api.PathBackupsSet, `{"location": "/elsewhere"}`)
	c.ok(api.PathBackupsTake, `{}`).has(t, "backups.#.complete", "[true,false]")
	c.ok(api.PathBackupsAdopt, `{}`).has(t, "adopting", "true")
	c.ok(api.PathBackupsStop, `{}`)
	until("state", `"none"`)
}
