package node

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A Witness keeps a count that outlives the process but not the machine, and
// that no copy of the data directory includes.
//
// Every sync raises the count, first on the disk and then here, before anything
// that depends on the sync is sent. If the two agree at a start, only the process
// died: the disk has all that was ever acknowledged, and no peer need vouch for it.
type Witness interface {
	Load() (count uint64, ok bool)
	Store(count uint64)
}

// Arrivals are the counts with which stores have come to another directory, and gone on there.
type Arrivals interface {
	Has(count uint64) bool
	Add(count uint64) error
}

// syncer makes log writes durable with one sync at a time for all groups.
type syncer struct {
	witness     Witness
	count       uint64
	diskCurrent bool    // as found at the start
	diskBehind  bool    // likewise; neither is set if there was no witness
	arrivedWith *uint64 // the disk's count, if it is not that of this directory's witness

	needed  bool     // there are log writes that no sync has begun to cover
	next    []func() // waiting for those
	running bool
	current []func() // waiting for the sync that runs
	beganAt atomic.Pointer[time.Duration]
	stalled bool // at the last tick

	took, endedAt time.Duration // the last sync
}

func storedSyncCount(r kv.Reader) (count uint64, ok bool) {
	if stored := r.Get(layout.NodeSyncCount.Key()); len(stored) == 8 {
		return binary.BigEndian.Uint64(stored), true
	}
	return 0, false
}

func (n *Node) openSyncer(witness Witness, view *wire.View) error {
	s := &n.syncer
	s.witness = witness
	witnessed, ok := witness.Load()
	voided := n.cfg.VoidedCount != nil && n.cfg.VoidedCount() != nil
	if voided {
		witnessed, ok = *n.cfg.VoidedCount(), true
	}
	var movedHere, leftBehind bool
	err := n.read(func(r kv.Reader) error {
		if count, stored := storedSyncCount(r); stored {
			s.diskCurrent = ok && fits(r, count, witnessed)
			movedHere = n.cfg.CountElsewhere != nil && fits(r, count, *n.cfg.CountElsewhere)
			leftBehind = voided && n.cfg.Arrivals != nil && n.cfg.Arrivals.Has(count)
			if !s.diskCurrent {
				s.arrivedWith = &count
			}
		}
		return nil
	})
	s.diskBehind, s.diskCurrent = ok && !s.diskCurrent && !movedHere || leftBehind, s.diskCurrent && !voided
	if n.cfg.Left {
		s.diskBehind, s.diskCurrent = true, false
	}
	n.held = s.diskCurrent && view != nil && !n.inWindow(view)
	// A random start, so that no other copy of the disk fits the counts to come. A
	// current disk needs one too: a copy may share its count and lack its last writes,
	// which were never acknowledged and now will be.
	s.count = n.random.Uint64()
	if err != nil {
		return err
	}
	if !s.diskCurrent {
		return n.forgetUnserved()
	}
	return n.save(layout.NodeStartCount.Key(), countBytes(witnessed))
}

// fits reports whether a store with this count is the one that a witness has last seen. One sync may have
// been under way. Or the last start found it current, and was killed before it had told the witness.
func fits(r kv.Reader, count, witnessed uint64) bool {
	return count-witnessed <= 1 || bytes.Equal(r.Get(layout.NodeStartCount.Key()), countBytes(witnessed))
}

func countBytes(count uint64) []byte { return binary.BigEndian.AppendUint64(nil, count) }

// startSyncer runs once every replica has noted whether it must rejoin.
func (n *Node) startSyncer() error {
	if err := n.checkWitness(); err != nil {
		return err
	}
	n.cfg.Logger.Info("node opened", "disk_known_current", n.syncer.diskCurrent, "groups", len(n.groups))
	n.warnIfBelowWindow()
	if err := cmp.Or(n.saveSyncCount(), n.keys.Sync()); err != nil {
		return err
	}
	n.syncer.witness.Store(n.syncer.count)
	if count := n.syncer.arrivedWith; count != nil && n.cfg.Arrivals != nil {
		return n.cfg.Arrivals.Add(*count) // only now has this disk another count
	}
	return nil
}

// ErrBehindWitness stops a node that has no peer to bring back what its disk has lost.
var ErrBehindWitness = errors.New("the store lacks writes that this node has confirmed: it is damaged, or an old copy")

// checkWitness deals with a disk that its witness contradicts.
func (n *Node) checkWitness() error {
	if !n.syncer.diskBehind {
		return nil
	}
	if slices.ContainsFunc(n.groups, func(g *group) bool { return slices.Equal(g.replica.Voters, []wire.NodeID{n.cfg.ID}) }) {
		return ErrBehindWitness
	}
	n.cfg.Logger.Warn("the store is behind its witness, so it is damaged or an old copy; catching up from the peers")
	return nil
}

func (n *Node) saveSyncCount() error {
	return n.save(layout.NodeSyncCount.Key(), countBytes(n.syncer.count))
}

// afterSync calls f, if it is not nil, once all log writes so far are durable.
// wrote says that there are new ones.
func (n *Node) afterSync(wrote bool, f func()) {
	s := &n.syncer
	switch s.needed = s.needed || wrote; {
	case f == nil:
	case s.needed:
		s.next = append(s.next, f)
	case s.running:
		s.current = append(s.current, f)
	default:
		f()
	}
}

func (n *Node) syncIfNeeded() {
	s := &n.syncer
	if s.running || !s.needed {
		return
	}
	s.count++
	if n.stop(n.saveSyncCount()); n.err != nil {
		return
	}
	s.running, s.needed = true, false
	s.current, s.next = s.next, nil
	s.beganAt.Store(new(n.host.Elapsed()))
	n.host.Sync(func(err error) { n.run(func(now time.Duration) { n.synced(err, now) }) })
}

func (n *Node) synced(err error, now time.Duration) {
	if n.stop(err); err != nil {
		return
	}
	s := &n.syncer
	s.witness.Store(s.count)
	waiting := s.current
	s.running, s.current = false, nil
	s.took, s.endedAt = n.syncingFor(now), now
	s.beganAt.Store(nil)
	for _, f := range waiting {
		f()
	}
}
