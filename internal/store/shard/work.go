package shard

import (
	"iter"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A node applies entries on the loop that all its shards share. A request's size
// does not bound that work: a touch copies a value that it does not carry, and an
// overwrite unlinks the ancestors of the row that it replaces. So the work is
// counted as it is done, and a request that passes these bounds is undone.
const (
	maxWorkKeys  = 128 << 10 // that one request reads, writes or deletes
	maxWorkBytes = 64 << 20

	// Every row that is judged is held against each of its owner's erases that wait for
	// the sweeper. So for each backlogPerKey of those, a key counts once more. And once
	// there are maxBacklog, no request may add to them.
	backlogPerKey = 64
	maxBacklog    = 512

	keysPerRow = 16 // about what a sweep or a migration spends on a row
)

var (
	errTooMuchWork = memory.Errorf(memory.TooLarge, "applying the request would read or write more than %d stored keys or %d MiB; "+
		"send the batch in parts, and its scans apart from its writes", maxWorkKeys, maxWorkBytes>>20)
	errBacklog = memory.Errorf(memory.Overloaded, "the records of this owner's earlier erases are still being deleted; try again shortly")
)

// A meter is a batch that counts its work. Past the bounds it finds nothing and
// writes nothing, as after a read error, so whatever is running soon ends.
type meter struct {
	packed.Batch
	keys, bytes int
	backlog     int // the owner's, before the request
	bounded     bool
	recorder    *backup.Recorder // or nil
}

func (m *meter) overrun() bool {
	return m.bounded && (m.keys*(1+m.backlog/backlogPerKey) > maxWorkKeys || m.bytes > maxWorkBytes)
}

func (m *meter) spend(key, value []byte) (within bool) { return m.count(len(key) + len(value)) }

func (m *meter) count(bytes int) (within bool) {
	m.keys, m.bytes = m.keys+1, m.bytes+bytes
	return !m.overrun()
}

// Get implements packed.Batch.
func (m *meter) Get(key []byte) []byte {
	if m.overrun() {
		return nil
	}
	value := m.Batch.Get(key)
	m.spend(key, value)
	return value
}

// Scan implements packed.Batch.
func (m *meter) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if !m.spend(span.Start, nil) {
			return
		}
		for key, value := range m.Batch.Scan(span) {
			if !m.spend(key, value) || !yield(key, value) {
				return
			}
		}
	}
}

// Set implements packed.Batch.
func (m *meter) Set(key, value []byte) {
	if m.spend(key, value) {
		m.Batch.Set(key, value)
		if m.recorder != nil {
			m.recorder.Set(key, value)
		}
	}
}

// Delete implements packed.Batch.
func (m *meter) Delete(key []byte) {
	if m.spend(key, nil) {
		m.Batch.Delete(key)
	}
}

// Rows implements packed.Batch.
func (m *meter) Rows(q packed.Query, yield func(packed.Row) bool) {
	if m.spend(nil, nil) {
		m.Batch.Rows(q, func(row packed.Row) bool { return m.spend(nil, row.Bytes) && yield(row) })
	}
}

// Newest implements packed.Batch. Finding nothing is free, so a replica that knows it need not look.
func (m *meter) Newest(q packed.Query) (row packed.Row, found bool) {
	if m.overrun() {
		return row, false
	}
	if row, found = m.Batch.Newest(q); found {
		m.spend(nil, row.Bytes)
	}
	return row, found
}

// SetRow implements packed.Batch.
func (m *meter) SetRow(place memory.Hash, row packed.Row) {
	if m.spend(nil, row.Bytes) {
		m.Batch.SetRow(place, row)
	}
}

// DeleteRow implements packed.Batch.
func (m *meter) DeleteRow(place memory.Hash, revision uint64) {
	if m.spend(nil, nil) {
		m.Batch.DeleteRow(place, revision)
	}
}

func isLoneErase(req *wire.Request) bool { return len(req.Ops) == 1 && req.Erases() }

// startMeter counts the rest of the step's work. A lone erase needs no meter to
// bound it, since it leaves all but its first rows to the sweeper.
func (st *step) startMeter(req *wire.Request) {
	st.meter = meter{Batch: st.batch, bounded: st.strict() && !isLoneErase(req)}
	st.batch = &st.meter
}

// checkWork lifts the meter's bounds, and refuses a request that has passed them,
// or has added to a long backlog.
func (st *step) checkWork(req *wire.Request, o *barrier.Owner) *memory.Error {
	overrun, backlog := st.meter.overrun(), st.meter.backlog
	st.meter.bounded = false
	switch {
	case overrun && (isLoneErase(req) || backlog >= backlogPerKey),
		st.strict() && backlog >= maxBacklog && o.Backlog() > backlog:
		return errBacklog
	case overrun:
		return errTooMuchWork
	}
	return nil
}
