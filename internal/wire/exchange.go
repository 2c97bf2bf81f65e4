package wire

import "time"

// An Exchange is the way back to the sender of the frame that is being handled. It may
// be used only by the handler's goroutine, and until the handler returns. The frame gets
// at most one reply, by Respond or by Later.
type Exchange interface {
	// Respond replies now, and uses the response up.
	Respond(*Response)
	// Later returns a function that replies at any time and from any goroutine. That
	// copies its argument, and never blocks.
	Later() (reply func(frame []byte))
	// StepAside comes before work that may wait for the disk, so that other senders do not.
	// It never blocks, and reports false if too many are at such work already.
	StepAside() bool
	// OnCaller reports whether the handler runs on the goroutine of its caller, which can ask no other node meanwhile.
	// It must then wait for nothing that a hung disk can hold, such as a shard's lock.
	OnCaller() bool
	// Waited is about how long the frame was in its socket, or zero if that is not known.
	Waited() time.Duration
	// Vouch says that the sender has a key, or belongs to the cluster. Other connections give way to such.
	// The key is the one whose share the connection counts towards, or is empty for the cluster's own.
	Vouch(key KeyID)
}

// A ReplyFunc is an Exchange whose sender has a goroutine to itself.
type ReplyFunc func(frame []byte)

// Respond implements Exchange.
func (f ReplyFunc) Respond(r *Response) { r.Send(f) }

// Later implements Exchange.
func (f ReplyFunc) Later() func(frame []byte) { return f }

// StepAside implements Exchange.
func (ReplyFunc) StepAside() bool { return true }

// OnCaller implements Exchange.
func (ReplyFunc) OnCaller() bool { return false }

// Waited implements Exchange.
func (ReplyFunc) Waited() time.Duration { return 0 }

// Vouch implements Exchange.
func (ReplyFunc) Vouch(KeyID) {}
