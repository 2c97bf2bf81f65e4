package sim

import (
	"bytes"
	"iter"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const installResumed Case = "installs of a fetched snapshot that a start finished"

// Call carries a node's Fetch and the reply. Either may be lost, with or without an error.
func (s *server) Call(_ wire.NodeID, address string, frame []byte, done func([]byte, error)) {
	w, to := s.world, s.world.machineAt(address)
	w.traceFrame(s.name, to.name, frame)
	end := func(after time.Duration, reply []byte, err error) {
		w.after(&s.process, after, func() { done(reply, err) })
	}
	carry := func(from, to site, deliver func(after time.Duration)) {
		if took, arrives := w.travel(from, to); arrives {
			deliver(took)
		} else if w.oneIn(2) {
			end(w.anyScale(time.Millisecond, 5*time.Second), nil, errReset)
		}
	}
	server := to.server
	if server == nil || to.address() != address {
		end(w.anyScale(w.Latency, time.Second), nil, wire.ErrNotSent)
		return
	}
	carry(s.site, to.site, func(after time.Duration) {
		w.after(nil, after, func() {
			server.receive(bytes.Clone(frame), func(reply []byte) {
				reply = bytes.Clone(reply)
				carry(to.site, s.site, func(after time.Duration) { end(after, reply, nil) })
			})
		})
	})
}

// Ingest takes long enough for a crash to come before it, or between it and the end of an install.
func (d slowDisk) Ingest(pairs iter.Seq2[[]byte, []byte]) error {
	if d.server.node == nil {
		d.server.world.count(installResumed)
		return d.Store.Ingest(pairs)
	}
	if err := d.Sync(); err != nil {
		return err
	}
	w := d.server.world
	w.sleep(w.between(0, w.SyncTime+d.server.slowSyncs))
	err := d.Store.Ingest(pairs)
	w.sleep(w.between(0, w.SyncTime+d.server.slowSyncs))
	return err
}
