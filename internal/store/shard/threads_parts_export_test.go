package shard_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

func siteWithSplitThread(t *testing.T) *site {
	s := newSite(t, 1, memory.PlainVersion)
	s.bench.rekey(runbooks)
	s.ok("ana", say("episodic/v2/1", ttl(time.Hour)), say("episodic/v2/note:1", ttl(2*time.Hour)))
	s.upgrade()
	s.sweep()
	return s
}

func TestACopyOfASplitThreadIsOneThread(t *testing.T) {
	from, to := siteWithSplitThread(t), newSite(t, 2, newest)
	from.ok("ana", say("episodic/v2/2", ttl(time.Hour)))
	pass(time.Second, from, to)
	to.takes(from.file(), "saved", "saved", "saved")
	to.ok("ana", say("episodic/v2/3", forever))
	to.wait(2 * time.Hour)
	to.holds("ana", "episodic/v2/3", "episodic/v2/2", "episodic/v2/note:1", "episodic/v2/1")
}

func TestASplitThreadsOwnFileChangesAndRevivesNothing(t *testing.T) {
	from, to := siteWithSplitThread(t), newSite(t, 2, newest)
	from.ok("ana", say("episodic/v2/2", forever))
	pass(time.Minute, from, to)
	file := from.file()
	from.takes(file, "unchanged", "unchanged", "unchanged")
	to.takes(file, "saved", "saved", "saved")
	from.takes(to.file(), "unchanged", "unchanged", "unchanged")
	from.ok("ana", touchFor("episodic/v2/2", ttl(time.Second)))
	pass(time.Minute, from, to)
	from.takes(file, "changed", "changed", "changed")
	from.takes(to.file(), "changed", "changed", "changed")
	from.holds("ana")
}

func TestACopyOfASplitThreadWithTwoDeadlinesIsRefusedUntilItIsTouched(t *testing.T) {
	from, to := siteWithSplitThread(t), newSite(t, 2, newest)
	if err := from.tryExport(); err == nil || err.Code != memory.Conflict || !strings.Contains(err.Message, "episodic") {
		t.Fatalf("the export gets %v", err)
	}
	from.ok("ana", touchFor("episodic/v2/note:1", ttl(time.Hour)))
	pass(time.Second, from, to)
	to.takes(from.file(), "saved", "saved")
	to.ok("ana", say("episodic/v2/2", forever))
	to.wait(2 * time.Hour)
	to.holds("ana", "episodic/v2/2", "episodic/v2/note:1", "episodic/v2/1")
}
