package wire_test

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestATimeoutTravelsOutsideTheBody(t *testing.T) {
	r := request(validOps()[wire.Put])
	logged := r.Frame()[1:]
	for sent, want := range map[time.Duration]time.Duration{0: 0, 1: time.Millisecond, time.Second: time.Second, math.MaxInt64: 24 * time.Hour} {
		r.Timeout = sent
		if kind, got, body := wire.Open(r.Frame()); kind != wire.DataFrame || got != (wire.Head{Timeout: want}) || !bytes.Equal(body, logged) {
			t.Errorf("%v arrived as %v, in a frame of kind %d with the body % x", sent, got, kind, body)
		}
	}
}

func TestAnUnhurriedWriteIsLoggedLikeAnyOther(t *testing.T) {
	r := request(validOps()[wire.Put])
	logged := r.Frame()[1:]
	r.Head = wire.Head{Timeout: time.Second, Unhurried: true}
	if kind, got, body := wire.Open(r.Frame()); kind != wire.DataFrame || got != r.Head || !bytes.Equal(body, logged) {
		t.Errorf("%v arrived as %v, in a frame of kind %d with the body % x", r.Head, got, kind, body)
	}
	if err := codec.Decode(wire.RefusalFrame(r.Frame(), wire.ErrFrameTooLarge), new(wire.Response)); err != nil {
		t.Errorf("its refusal is no response: %v", err)
	}
}

func TestOnlyATimedResponseTellsOfTheGates(t *testing.T) {
	plain := codec.Append(nil, wire.Refusal(memory.Errorf(memory.Overloaded, "full")))
	want := &wire.Response{Err: &memory.Error{Code: memory.Overloaded, Message: "full", Scope: memory.TenantShare, RetryAfter: time.Second}, Waited: 7}
	if got := codec.Append(nil, want); !bytes.Equal(got, plain) {
		t.Errorf("store version 4 would get % x, not % x", got, plain)
	}
	want.Timed = true
	if got := new(wire.Response); codec.Decode(codec.Append(nil, want), got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
