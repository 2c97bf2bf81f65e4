package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAKeyedWriteBelowTheFloorLooksUpItsKey(t *testing.T) {
	for name, test := range map[string]struct {
		recall func(attempt) outcome
		want   memory.Code
	}{
		"remembered": {func(a attempt) outcome { return answer(a, wire.Result{Revision: 1}) }, memory.OutcomeUnknown},
		"new":        {func(a attempt) outcome { return answer(a, wire.Result{}) }, memory.BelowFloor},
		"no answer":  {func(attempt) outcome { return silence }, memory.BelowFloor},
		"refused":    {func(attempt) outcome { return refusal(memory.BelowFloor) }, memory.BelowFloor},
	} {
		for _, refuser := range []string{"the shard", "the control group"} {
			t.Run(name+", after "+refuser, func(t *testing.T) {
				w := newWorld(t)
				if refuser != "the shard" {
					w.refuse(map[wire.Verb]memory.Code{wire.GrantLease: memory.BelowFloor})
				}
				w.data = func(a attempt) outcome {
					if a.Ops[0].Kind == wire.Recall {
						return test.recall(a)
					}
					equal(w, "the write's lease", a.Lease.ID, 1)
					return refusal(memory.BelowFloor)
				}
				put := request(wire.Put)
				put.IdempotencyKey = "once"
				w.expect(put, test.want)
			})
		}
	}
}
