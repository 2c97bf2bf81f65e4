package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARelayedWriteCountsFromItsArrival(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Put), "")
	present := w.session.Now()
	for _, test := range []struct{ stamp, want memory.Time }{
		{0, present.Add(wire.DefaultNotAfter - time.Minute)},
		{present.Add(time.Second), present.Add(time.Second)},
	} {
		arrived := w.now - w.session.Now().Sub(present) - time.Minute
		w.ends(w.begin(func(wake func()) *Call {
			return w.session.Start(new(request(wire.Put)), wake).Relayed(arrived, test.stamp)
		}), "")
		equal(w, "a put's not-after time", w.last().NotAfter, test.want)
		w.finish(w.begin(func(wake func()) *Call {
			return w.session.Control(&wire.Call{Verb: wire.RaiseFloor}, new(wire.Reply), wake).Relayed(arrived, test.stamp)
		}))
		equal(w, "a raise's not-after time", w.calls[len(w.calls)-1].NotAfter, test.want)
	}
}

func TestARelayedReadRenewsOnlyWhileAWriteCouldApply(t *testing.T) {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	read := request(wire.Get)
	read.Ops[0].Renew = true
	waited := func(d time.Duration) *Call {
		return w.begin(func(wake func()) *Call { return w.session.Start(&read, wake).Relayed(w.now-d, 0) })
	}
	present := w.session.Now()
	w.ends(waited(wire.DefaultNotAfter-time.Second), "")
	equal(w, "its not-after time", w.last().NotAfter, present.Add(time.Second))
	w.ends(waited(time.Minute), memory.Unavailable)
	equal(w, "the last that was sent", w.last().NotAfter, present.Add(time.Second))
	w.ends(w.begin(func(wake func()) *Call { // its id may be forgotten, whatever its stamp
		return w.session.Start(&read, wake).Relayed(w.now-wire.ReadRemembered, present.Add(time.Minute))
	}), memory.Unavailable)
}
