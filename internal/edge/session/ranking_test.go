package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestASlowPageEndsBesideAWriterOfItsRecords(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		switch op := a.Ops[0]; {
		case op.Only != nil:
			return answer(a, wire.Result{})
		case string(op.Cursor) == "found":
			return serve(a, "rewritten")
		}
		return answer(a, wire.Result{Ranked: []uint64{1}, Report: []byte("found")})
	}
	equal(w, "value", valueOf(w.expect(request(wire.List), "")), "rewritten")
}
