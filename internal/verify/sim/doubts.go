package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// A cluster that began at store floor 5 has records whose thread is in doubt. They are mended through the storm.

const doubtfulOwners = 8

// leaveDoubts comes before the upgrade. It ships a release whose re-key nests a namespace, and then writes threads there.
func (w *world) leaveDoubts() (threads []*workload.DoubtfulThread) {
	w.awaits, w.fleet.version = "a re-key at store floor 5", w.fleet.version+1
	spec := workload.NestingRekey(w.fleet.version)
	w.must(wire.Call{Verb: wire.StartMigration, Migration: &spec})
	w.poll(wire.Call{Verb: wire.GetMigration, Name: spec.Name}, func(r wire.Reply) bool { return r.Migration.State == wire.Moved })
	w.raise(memory.AppFleet, w.fleet.version)
	w.finishRekey(wire.CommitMigration, spec.Name)

	c := &courier{client: w.newClient("talker", w.fleet.version)}
	defer c.Close(func() { c.dead = true })
	for range doubtfulOwners {
		thread, err := workload.WriteDoubtfulThread(w.newName("audited")+".", c)
		if err != nil {
			w.fail("a thread was not written at store floor 5: %w", err)
		}
		threads = append(threads, thread)
	}
	return threads
}

// mendDoubts takes the first threads while the shards' own pass may still be running.
func (w *world) mendDoubts(threads []*workload.DoubtfulThread) {
	for i, thread := range threads {
		w.sleep(w.between(0, time.Duration(i)*time.Second))
		c := &courier{client: w.newClient("mender", w.fleet.version)}
		w.transfers.Add(check.JudgeMending(w.records.Process(c.name, c.versions.App).Mend(thread, c)))
		c.Close(func() { c.dead = true })
	}
}
