package loop

import "time"

// A worker that leaves for the disk wakes two threads, and moves the loop to a core with cold caches.
// That costs more than the read. So a call keeps its worker while the disk is quick and the loop is
// calm, since few other turns then wait behind it, and not for long. The guard bounds a wait that proves longer.
const (
	longestStay = 2 * time.Millisecond
	turnsHeldUp = 4 // at most, on average
)

// patience has two moving averages.
type patience struct {
	diskTurn time.Duration // the length of a call's turn that may wait
	gap      time.Duration // from the beginning of one turn to the next
	beganAt  time.Duration
}

// newPatience takes the disk for slow until it knows better.
func newPatience() patience { return patience{diskTurn: 2 * longestStay} }

func (p *patience) noteTurn(began time.Duration) {
	p.gap += (min(began-p.beganAt, 4*longestStay) - p.gap) / 64
	p.beganAt = began
}

func (p *patience) noteDiskTurn(took time.Duration) {
	p.diskTurn += (min(took, 4*longestStay) - p.diskTurn) / 16
}

func (p *patience) stays() bool { return p.diskTurn < min(longestStay, turnsHeldUp*p.gap) }
