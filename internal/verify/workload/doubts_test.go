package workload

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A refuser gives every call the same refusal.
type refuser struct{ refusal error }

func (r refuser) Send(string, []wire.Op) ([]wire.Result, error) { return nil, r.refusal }
func (refuser) Releases() *Releases                             { return new(Releases) }
func (refuser) Now() check.Time                                 { return 1 }
func (refuser) Pause(time.Duration)                             {}

func TestAMendingBlamesItsThreadForEveryConflictButAnEviction(t *testing.T) {
	for message, blamed := range map[string]bool{
		`app version 3 is evicted while migration "m" is rolled back`: false,
		"a record's thread is in doubt":                               true,
	} {
		thread := &DoubtfulThread{owner: "ada", deadlines: map[string]check.Time{doubtfulKey(0): 2}}
		mending := New(Config{Seed: 1}).Process("mender", 3).Mend(thread, refuser{memory.Errorf(memory.Conflict, "%s", message)})
		if violations := check.JudgeMending(mending).Violations; blamed != (len(violations) > 0) {
			t.Errorf("after %q the checker finds %v", message, violations)
		}
	}
}
