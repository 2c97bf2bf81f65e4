package upkeep

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A backlog is the changes of one replica that a continuous target may lack. Followers keep
// one too, so that the next leader can go on where the last has stopped.
type backlog struct {
	state *shard.State // after the last of them
	sent  memory.Time  // where the target's increments end, though the log may not say so yet
	from  memory.Time  // it has all changes after this logged time, unless they were sent
	runs  []run
	bytes int

	// All that was acknowledged before this present has been applied here.
	current memory.Time
}

// A run is the changes between two states.
type run struct {
	changes []byte
	to      memory.Time
	places  wire.Range
	backup  memory.Time
	note    uint64      // the journal's last
	current memory.Time // the backlog's, before it
}

const runBytes = 64

// adopt takes the replica's next state.
func (b *backlog) adopt(next *shard.State) {
	before, sending := b.state, next.Sending()
	changes, since := next.Changes()
	switch b.state = next; {
	case next == before:
	case sending.Backup == 0 || before == nil || since == 0 || since != before.Time():
		b.forget()
	// An empty increment joins a child's to its parent's, and shows a restore that has stopped short of it the gap.
	case len(changes) > 0 || next.Range() != before.Range() || sending.Backup != before.Sending().Backup:
		b.runs = append(b.runs, run{changes, next.Time(), before.Range(), sending.Backup, next.Journal().Last.Note, b.current})
		b.bytes += len(changes) + runBytes
	}
	if b.arrived(sending.Sent); sending.Clean {
		b.runs, b.bytes, b.from = nil, 0, b.sent
	}
}

// forget gives up all changes so far.
func (b *backlog) forget() { b.runs, b.bytes, b.from = nil, 0, b.state.Time() }

// lacks reports whether there may be changes that neither it nor the target has.
func (b *backlog) lacks() bool { return b.from > b.sent }

// arrived takes in that the target's increments go up to a time.
func (b *backlog) arrived(upTo memory.Time) {
	for b.sent = max(b.sent, upTo); len(b.runs) > 0 && b.runs[0].to <= b.sent; b.runs = b.runs[1:] {
		b.bytes -= len(b.runs[0].changes) + runBytes
		b.runs[0] = run{}
	}
}

// ready reports whether a run may be sent. It waits for the evidence before it, so
// that no restore finds a row of an epoch or a layout that it knows nothing of.
func (b *backlog) ready(i int) bool {
	return i < len(b.runs) && !b.lacks() && b.runs[i].note <= b.state.Journal().Shipped
}

// next returns the first runs that are ready, of one range and one backup, and about so many bytes at most.
func (b *backlog) next(room int) (increment backup.Increment, bytes int) {
	first := b.runs[0]
	increment.Range, increment.From = first.places, b.sent
	for i := 0; bytes < room && b.ready(i) && b.runs[i].places == first.places && b.runs[i].backup == first.backup; i++ {
		increment.Changes, increment.To = append(increment.Changes, b.runs[i].changes), b.runs[i].to
		bytes += len(b.runs[i].changes)
	}
	return increment, bytes
}

// covered returns the present before which all acknowledged writes are at the target, or zero.
func (b *backlog) covered() memory.Time {
	switch {
	case b.lacks():
		return 0
	case len(b.runs) > 0:
		return b.runs[0].current
	}
	return b.current
}
