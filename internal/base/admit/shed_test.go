package admit_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
)

func TestAQuietOwnerIsNotShedWhereTurnsAreSlow(t *testing.T) {
	var now time.Duration
	var inside admit.Ticket
	g := admit.NewGate(admit.Config{Now: func() time.Duration { return now }, Limit: 1})
	var waiting, refused [4]int
	for ; refused == [4]int{} && now < 5*time.Second; now += 60 * time.Millisecond {
		last := inside
		last.Leave()
		for owner, callers := range [4]int{1, 20, 20, 20} {
			for range callers - waiting[owner] {
				waiting[owner]++
				g.Wait(admit.Work{Class: admit.Write, Owner: memory.Hash{byte(owner)}}, func(ticket admit.Ticket, refusal *admit.Refusal) {
					if waiting[owner]--; refusal != nil {
						refused[owner]++
					} else {
						inside = ticket
					}
				})
			}
		}
	}
	if refused[0] > 0 || refused[1] == 0 {
		t.Errorf("the owners were refused %v times", refused)
	}
}
