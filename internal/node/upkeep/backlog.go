package upkeep

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
)

// A backlog is the changes of one replica that the target may lack. Followers keep one too, so that the
// loss of a leader leaves no gap. All its times are the logged ones of changes.
type backlog struct {
	delivered    memory.Time // the target has every change up to this one, or a patch in their place
	corroborated memory.Time // and up to this one another node has seen that, so it may be told
	seenAfter    memory.Time // the replica has seen every later change,
	heldAfter    memory.Time // holds those after this one, and has sent the rest
	last         memory.Time
	cleared      memory.Time // the target has the notes up to this one, though perhaps not their mark

	runs  []run
	bytes int
}

// A run is the changes between two states.
type run struct {
	changes []byte
	to      memory.Time
	backup  memory.Time
	note    uint64 // the journal's last
	madeAt  time.Duration
}

const runBytes = 64

// adopt takes the replica's next state.
func (b *backlog) adopt(next *shard.State, now time.Duration) {
	if next.LastChange() == b.last {
		return
	}
	changes, after := next.Recorded()
	joins := len(changes) > 0 && after == b.last
	if b.last = next.LastChange(); joins {
		b.runs = append(b.runs, run{changes, b.last, next.Recording().Backup, next.Journal().Last.Note, now})
		b.bytes += len(changes) + runBytes
	} else {
		b.forget()
	}
	b.arrived(next.Recording().Since)
}

// forget gives up all changes so far.
func (b *backlog) forget() { b.runs, b.bytes, b.seenAfter, b.heldAfter = nil, 0, b.last, b.last }

// lacks reports whether there may be changes that neither it nor the target has.
func (b *backlog) lacks() bool { return b.seenAfter > b.delivered }

func (b *backlog) owes() bool { return b.delivered < b.last }

// arrived takes in that the target has all changes up to a time.
func (b *backlog) arrived(upTo memory.Time) {
	b.delivered = max(b.delivered, upTo)
	if b.drop(b.delivered); !b.lacks() {
		b.delivered = max(b.delivered, b.heldAfter)
	}
}

// sent takes in that the target has an increment from next. It may lie beyond a gap.
func (b *backlog) sent(span backup.Span) {
	if b.drop(span.To); span.From <= b.delivered {
		b.delivered = max(b.delivered, span.To)
	}
	b.arrived(b.delivered)
}

func (b *backlog) drop(upTo memory.Time) {
	for ; len(b.runs) > 0 && b.runs[0].to <= upTo; b.runs = b.runs[1:] {
		b.heldAfter, b.bytes = b.runs[0].to, b.bytes-len(b.runs[0].changes)-runBytes
		b.runs[0] = run{}
	}
}

// ready reports whether a run may be sent. It waits for the evidence before it, so
// that no restore finds a row of an epoch or a layout that it knows nothing of.
func (b *backlog) ready(i int, s *shard.State) bool {
	return i < len(b.runs) && (b.runs[i].note <= s.Journal().Shipped || b.runs[i].to <= b.cleared)
}

// next returns the first runs that are ready, of one backup, and about so many bytes at most.
func (b *backlog) next(s *shard.State, room int) (span backup.Span, changes [][]byte, bytes int) {
	span = backup.Span{Range: s.Range(), From: b.heldAfter, Repairs: s.Repaired().Count}
	for i := 0; bytes < room && b.ready(i, s) && b.runs[i].backup == b.runs[0].backup; i++ {
		changes, span.To = append(changes, b.runs[i].changes), b.runs[i].to
		bytes += len(b.runs[i].changes)
	}
	return span, changes, bytes
}

// forChild returns that of a shard which has just been split off. Each half sends the earlier changes for its own range.
func (b *backlog) forChild() backlog {
	child := *b
	child.runs, child.cleared = slices.Clone(b.runs), 0
	for i := range child.runs {
		child.runs[i].note = 1 // of its own journal, which stands in for all of the parent's
	}
	return child
}
