package check

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Written is an acknowledged call that gave an owner the revisions from one to another.
type Written struct {
	Place       memory.Hash
	First, Last uint64
	Start, End  Time
}

// WrittenBy returns false if the call gave out no revision.
func WrittenBy(call *Call, place memory.Hash) (w Written, ok bool) {
	w = Written{Place: place, Start: call.Start, End: call.End}
	if call.ID != "" {
		w.Start = 0 // it may be a repeat
	}
	for i, result := range call.Results {
		if kind := call.Ops[i].Kind; kind.Writes() && !kind.Erases() && result.Revision != 0 {
			if w.Last = result.Revision; !ok {
				w.First, ok = result.Revision, true
			}
		}
	}
	return w, ok
}

// A Restore is what a restore has promised, and what it has brought back.
type Restore struct {
	// It has each write that was acknowledged before Reach, and none that began after Until, on a clock within Slack of the true one.
	Reach, Until, Slack Time
	// Revision returns the last that an owner has been restored up to.
	Revision func(place memory.Hash) uint64
}

// Judge holds a restore against the writes so far.
func (r Restore) Judge(writes []Written) error {
	for _, w := range writes {
		switch got := r.Revision(w.Place); {
		case got < w.Last && w.End+r.Slack < min(r.Reach, r.Until):
			return fmt.Errorf("lacks revision %d at %s, which was acknowledged at %s", w.Last, w.Place, memory.Time(w.End))
		case got >= w.First && w.Start-r.Slack > r.Until:
			return fmt.Errorf("has the later revision %d at %s, which was asked for at %s", w.First, w.Place, memory.Time(w.Start))
		case got >= w.First && got < w.Last:
			return fmt.Errorf("has only part of the batch of revisions %d to %d at %s", w.First, w.Last, w.Place)
		}
	}
	return nil
}
