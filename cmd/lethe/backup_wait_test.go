package main

import (
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestTheWaitForABackupEndsThoughTheNextHasBegun(t *testing.T) {
	listing := func(kept ...wire.Backup) *wire.Backups { return &wire.Backups{State: wire.TargetActive, Kept: kept} }
	before := listing(wire.Backup{Time: 1, Complete: true}, wire.Backup{Time: 2})
	ended := backupEnded(before)
	if ended(before) {
		t.Error("an earlier backup ends the wait")
	}
	if !ended(listing(wire.Backup{Time: 2, Complete: true}, wire.Backup{Time: 3})) {
		t.Error("the wait goes on")
	}
}
