package apply

import (
	"iter"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A view is a batch that shows its shard only as it was when a job began. Nothing waits for a
// scout, or for a job that is cancelled, so later entries or a snapshot may change the rows under
// it. From then on it finds nothing, as after a read error. It checks after each read, so that
// one that was under way counts too.
type view struct {
	packed.Batch
	outdated *atomic.Bool
	pulse    *pulse
}

func (j *job) view(b packed.Batch, p *pulse) packed.Draft { return &view{b, &j.cancelled, p} }

// Sound implements packed.Draft.
func (v *view) Sound() bool {
	draft, isDraft := v.Batch.(packed.Draft)
	return (!isDraft || draft.Sound()) && !v.outdated.Load()
}

// speculate runs an evaluation whose reads may contradict each other. One that has found a row may
// rely on finding it again, and panic. Over unsound reads that is as worthless as any other result.
func speculate(reads packed.Draft, evaluate func()) {
	returned := false
	defer func() {
		if !returned && !reads.Sound() {
			_ = recover()
		}
	}()
	evaluate()
	returned = true
}

// current is called as a read begins, and as it ends or yields.
func (v *view) current() bool {
	v.pulse.beat()
	return !v.outdated.Load()
}

// Get implements packed.Batch.
func (v *view) Get(key []byte) []byte {
	if v.current() {
		if value := v.Batch.Get(key); v.current() {
			return value
		}
	}
	return nil
}

// Scan implements packed.Batch.
func (v *view) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if v.current() {
			v.Batch.Scan(span)(func(key, value []byte) bool { return v.visit(func() bool { return yield(key, value) }) })
			v.pulse.beat()
		}
	}
}

// Rows implements packed.Batch.
func (v *view) Rows(q packed.Query, yield func(packed.Row) bool) {
	if v.current() {
		v.Batch.Rows(q, func(row packed.Row) bool { return v.visit(func() bool { return yield(row) }) })
		v.pulse.beat()
	}
}

// Newest implements packed.Batch.
func (v *view) Newest(q packed.Query) (packed.Row, bool) {
	if v.current() {
		if row, found := v.Batch.Newest(q); v.current() {
			return row, found
		}
	}
	return packed.Row{}, false
}

// Holders implements packed.Batch.
func (v *view) Holders(from memory.Hash, last uint32, now memory.Time, yield func(memory.Hash) bool) {
	if v.current() {
		v.Batch.Holders(from, last, now, func(place memory.Hash) bool { return v.visit(func() bool { return yield(place) }) })
		v.pulse.beat()
	}
}

// visit hands on one find of a read that goes on.
func (v *view) visit(yield func() bool) bool {
	defer v.pulse.beat()
	return v.current() && yield()
}
