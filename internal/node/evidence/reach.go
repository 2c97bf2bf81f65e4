package evidence

import (
	"cmp"
	"time"
)

// A node that cannot use the target while a peer can, as with a lost mount or a clock that a bucket
// refuses, should lead nothing. So after a failure it probes the target, and has its peers do the same.
// Where all fail, none gives way.

const (
	probeEvery = time.Second
	// SlowVisit is when work at the target gives cause for a probe. A peer's probe counts only if it is faster.
	SlowVisit = 2 * time.Second
	wordLasts = 5 * time.Second
)

// Reach is what a node knows of who can use the target. Its zero value has no doubt.
type Reach struct {
	inDoubt bool
	probeAt time.Duration
	// The first and the last of the peers' words that they can, which have come in a row since the doubt began.
	firstWord, lastWord time.Duration
}

// Doubt follows work at the target that has failed, or is slow.
func (r *Reach) Doubt() { r.inDoubt = true }

// Clear follows a probe that has succeeded, or the end of the target.
func (r *Reach) Clear() { *r = Reach{probeAt: r.probeAt} }

// ProbeDue reports, once, that it is time for this node's probe and its peers'.
func (r *Reach) ProbeDue(now time.Duration) bool {
	if !r.inDoubt || now < r.probeAt {
		return false
	}
	r.probeAt = now + probeEvery
	return true
}

// PeerReaches takes the word of a peer whose probe has succeeded.
func (r *Reach) PeerReaches(now time.Duration) {
	if now-r.lastWord > wordLasts {
		r.firstWord = 0
	}
	if r.inDoubt {
		r.firstWord, r.lastWord = cmp.Or(r.firstWord, now), now
	}
}

// CutOff reports whether peers have gone on reaching the target, and this node has not.
func (r *Reach) CutOff(now time.Duration) bool {
	return r.lastWord-r.firstWord >= patience && now-r.lastWord <= wordLasts
}
