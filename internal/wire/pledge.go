package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// LongestBound is the most for which a promise binds a follower, and all that store version 6 knows.
const LongestBound = time.Second

// A Pledge is what a claim asks a follower to promise. It is sent from store floor 7, in whole milliseconds.
type Pledge struct {
	// Bound is how long the follower must refuse other candidates. The lease rests on it. Zero is LongestBound.
	Bound time.Duration
	// Grace is how much longer it should, unless its connection to the leader ends. No lease rests on that.
	Grace time.Duration
}

// Code is the binary form.
func (p *Pledge) Code(c *codec.Coder) {
	codeMilliseconds(c, &p.Bound)
	codeMilliseconds(c, &p.Grace)
}

func codeMilliseconds(c *codec.Coder, d *time.Duration) {
	ms := uint32(d.Milliseconds())
	codec.Uint(c, &ms)
	*d = time.Duration(ms) * time.Millisecond
}
