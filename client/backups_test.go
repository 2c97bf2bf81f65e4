package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestARestoreOfABackupAfterTheYear9999IsRefused(t *testing.T) {
	t.Parallel()
	admin := newUser(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{})
	_, err := admin.Restore(t.Context(), t.TempDir(), client.RestoreOptions{Backup: time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)})
	if !errors.Is(err, client.ErrInvalidRequest) {
		t.Errorf("got %v", err)
	}
}
