package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

func TestACopyOfASplitThreadIsOneThread(t *testing.T) {
	if openbug.Reproduces(t, "ana holds") {
		return
	}
	from, to := newSite(t, 1, memory.PlainVersion), newSite(t, 2, newest)
	from.bench.rekey(runbooks)
	from.ok("ana", say("episodic/v2/1", ttl(time.Hour)), say("episodic/v2/note:1", ttl(2*time.Hour)))
	from.upgrade()
	from.sweep()
	from.ok("ana", say("episodic/v2/2", ttl(time.Hour)))
	pass(time.Second, from, to)
	to.takes(from.file(), "saved", "saved", "saved")
	to.ok("ana", say("episodic/v2/3", forever))
	to.wait(2 * time.Hour)
	to.holds("ana", "episodic/v2/3", "episodic/v2/2", "episodic/v2/note:1", "episodic/v2/1")
}
