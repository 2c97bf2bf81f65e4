package transport

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestWhatFitsNoFrameIsAnErrorToItsCaller(t *testing.T) {
	oversize := make([]byte, wire.MaxFrameBytes+1)
	_, address := serve(t, func(_ []byte, reply func([]byte)) { reply(oversize) })
	pool := newPool(t)
	if r := <-call(pool, address, oversize); !errors.Is(r.err, memory.TooLarge) || !errors.Is(r.err, wire.ErrNotSent) {
		t.Errorf("a call got %v", r.err)
	}
	for verb, code := range map[wire.Verb]memory.Code{wire.GetStatus: memory.TooLarge, wire.RaiseFloor: memory.OutcomeUnknown} {
		var reply wire.Reply
		r := <-call(pool, address, wire.JSONFrame(wire.ControlFrame, wire.Call{Verb: verb}))
		if err := errors.Join(r.err, json.Unmarshal(r.reply, &reply)); err != nil || reply.Err == nil || reply.Err.Code != code {
			t.Errorf("%s got %v and %v, want %s", verb, reply.Err, err, code)
		}
	}
}

func TestMailMayBeALittleLargerThanAFrame(t *testing.T) {
	arrived := make(chan int, 1)
	_, address := serve(t, func(frame []byte, _ func([]byte)) { arrived <- len(frame) })
	newPool(t).Send(address, make([]byte, wire.MaxMailBytes))
	if size := <-arrived; size != wire.MaxMailBytes {
		t.Errorf("%d bytes arrived", size)
	}
}
