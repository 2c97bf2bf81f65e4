package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAListWithAnOffsetIsAScan(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		found := answer(a, wire.Result{})
		if a.Ops[0].Only != nil {
			return found
		}
		return found.delayed(13 * time.Second)
	}
	req := request(wire.List)
	req.Ops[0].Offset = 100_000
	w.expect(req, "")
}
