package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// ClosedUntil returns when the owner's closing ends, or zero if it is open.
func (o *Owner) ClosedUntil() memory.Time {
	if o.state.ClosedUntil <= o.Now {
		return 0
	}
	return o.state.ClosedUntil
}

// CloseUntil moves the end of the owner's closing, either way.
func (o *Owner) CloseUntil(end memory.Time) {
	o.state.BeginPacking()
	o.state.ClosedUntil = end
}
