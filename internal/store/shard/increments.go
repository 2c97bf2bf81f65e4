package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// With a continuous target, every replica records what its entries change, and hands that to its node
// with the next State. None of it is stored. The log says only how far the target has it.

// Sending is how far a shard's increments have come. The zero Sending is off.
type Sending struct {
	Backup memory.Time `json:"backup"`         // the last that has begun
	Since  memory.Time `json:"since"`          // the target has all changes after this logged time,
	Sent   memory.Time `json:"sent"`           // up to this one,
	Clean  bool        `json:"clean,omitzero"` // and there has been none since
}

// A sentChange is a leader's word on that.
type sentChange struct {
	UpTo memory.Time `json:"up_to"`
	Gap  bool        `json:"gap,omitzero"`  // some before it are lost
	Calm memory.Time `json:"calm,omitzero"` // a later logged time, up to which there was no other
}

// Sending returns how far the log knows the increments to have come.
func (s *State) Sending() Sending { return s.work.Copying.Sending }

// Changes returns those of the run that led to the State, and the logged time before it. That is zero if it was loaded.
func (s *State) Changes() (_ []byte, since memory.Time) { return s.recorded, s.recordedSince }

// Sent returns the entry which says that the increments go up to a time. With calm, the State has had no change since.
func (s *State) Sent(upTo memory.Time, calm bool) *wire.Entry {
	change := &sentChange{UpTo: upTo}
	if calm {
		change.Calm = s.time
	}
	return (&backupChange{Sent: change}).entry()
}

// Lost returns the entry that gives up the changes up to a time.
func (s *State) Lost(upTo memory.Time) *wire.Entry {
	return (&backupChange{Sent: &sentChange{UpTo: upTo, Gap: true}}).entry()
}

func (st *step) noteSent(change *sentChange) {
	w := &st.work.Copying
	if w.Sending.Backup == 0 {
		return
	}
	if change.Gap && change.UpTo > w.Sending.Sent {
		w.sendSince(change.UpTo)
	}
	w.Sending.Sent = max(w.Sending.Sent, change.UpTo)
	w.Sending.Clean = w.Sending.Clean || change.Calm == st.previousTime
}

// orderSending comes before the rest of the order is taken on.
func (st *step) orderSending(order *wire.BackupOrder) {
	switch w := &st.work.Copying; {
	case order.Increments == 0:
		w.Sending, w.Base = Sending{}, 0
	case w.Sending.Backup == 0 || order.Stream != st.work.Journal.Stream || order.Adoptions != w.Adoptions:
		w.Sending = Sending{Backup: order.Increments, Sent: st.time}
		w.sendSince(st.time)
	case order.Increments != w.Sending.Backup:
		w.Sending.Backup, w.Sending.Clean = order.Increments, false
	}
}

// splitSending leaves the earlier changes of both halves to the parent.
func (st *step) splitSending(child *step) {
	if sending := &child.work.Copying.Sending; sending.Backup != 0 {
		sending.Sent, sending.Clean, st.work.Copying.Sending.Clean = st.time, true, false
	}
}

func (c *copying) sendSince(t memory.Time) {
	c.Sending.Since, c.Base = t, 0
	c.findBase()
}

// findBase follows each new part.
func (c *copying) findBase() {
	if c.Sending.Backup != 0 && c.Part.Time >= c.Sending.Since {
		c.Base = cmp.Or(c.Base, c.Part.Backup)
	}
}

// record begins to record the entry's changes to an owner.
func (st *step) record(o *barrier.Owner) {
	if st.work.Copying.Sending.Backup != 0 && !st.trial {
		st.scratch.recorder.Begin(o.Place(), st.time)
		o.Observer, st.meter.recorder = st.scratch.recorder, st.scratch.recorder
	}
}

// keepRecorded is for an entry that has succeeded.
func (st *step) keepRecorded() {
	st.scratch.recorder.Keep()
	st.work.Copying.Sending.Clean = false
}
