package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
)

// runConversations keeps threads through the storm, for owners outside the workload.
func (w *world) runConversations() {
	for ; w.now < w.calmAt; w.sleep(w.between(pollEvery, 4*pollEvery)) {
		c := &courier{client: w.newClient("talker", w.fleet.version)}
		if p := w.records.Process(c.name, c.versions.App); c.versions.Store >= memory.PlainVersion {
			w.transfers.Add(check.JudgeConversation(p.Converse(w.newName("audited")+".", c)))
		}
		c.Close(func() { c.dead = true })
	}
}

func (c *courier) Releases() *workload.Releases { return c.world.releases }

func (c *courier) Pause(d time.Duration) { c.world.sleep(d) }
