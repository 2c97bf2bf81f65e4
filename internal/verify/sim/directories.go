package sim

import (
	"bytes"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
)

const (
	formerDirectory Case = "former_directory"
	superseded      Case = "stores that were told of a later generation"
)

// changeDirectories has one node after another catch up on an empty disk, and then
// come back to the one that it had before, whose witness still vouches for it.
func (w *world) changeDirectories() {
	for w.sleep(w.spell()); w.now < w.calmAt; w.sleep(pollEvery) {
		m := w.anyMachine()
		if w.forgetful != nil || !w.mayForget(m) {
			continue
		}
		w.tracef(m.name, "leaves its directory")
		w.kill(m, true)
		disk, former := m.disk.Copy(), m.witness
		m.witness = witness{}
		w.during("empty_disk", func() bool { return w.emptyDisk(m) })
		for w.now < w.calmAt && (w.forgetful != nil || !w.oneIn(int(2*time.Second/pollEvery))) {
			w.sleep(pollEvery)
		}
		if w.now < w.calmAt && w.mayForget(m) {
			w.tracef(m.name, "returns to its former directory")
			w.during(formerDirectory, func() bool { return w.comeBack(m, disk, former) })
		}
	}
}

func (w *world) comeBack(m *machine, disk *memkv.Store, former witness) bool {
	w.oldDisks++
	w.putIn(m, disk)
	m.witness, m.superseded = former, m.generation()
	return w.keepDown(m)
}

func (m *machine) generation() []byte {
	state := m.disk.Copy().Snapshot() // which no fault can fail
	defer state.Close()
	return bytes.Clone(state.Get(layout.Generation(m.id)))
}

// unaware reports whether the node has yet to be told that its disk is old.
func (m *machine) unaware() bool {
	return m.superseded != nil && bytes.Equal(m.generation(), m.superseded)
}
