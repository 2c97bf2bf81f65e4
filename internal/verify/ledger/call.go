package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Moment is a time on the one clock that a run's calls are converted to.
type Moment = time.Duration

// The ends of time, with room to add to.
const (
	LongAgo Moment = math.MinInt64 / 2
	Never   Moment = math.MaxInt64 / 2
)

// An ID is a record's key. A run writes each only once.
type ID uint64

// A Sighting is a record that a read returned, or a put saved.
type Sighting struct {
	ID       ID
	Revision uint64
}

// An Operation is a kind of call.
type Operation uint8

// The operations.
const (
	List Operation = iota
	Get
	Put
)

// A Call is one call and its answer, less the content, which its caller has checked.
type Call struct {
	Operation Operation
	ID        ID // of a get or a put

	Sent, Ended Moment
	ValidUntil  Moment // of a read, if its caller may hand it on after it was sent

	Code    memory.Code // empty if it was answered
	Shown   []Sighting  // newest first
	More    bool        // a list ended before the oldest record
	Garbled bool        // it showed a name or a value that nobody wrote
}

// Encode is the binary form.
func (call *Call) Encode(c *codec.Coder) {
	codec.Uint(c, &call.Operation)
	codec.Uint(c, &call.ID)
	codec.Int(c, &call.Sent)
	codec.Int(c, &call.Ended)
	codec.Int(c, &call.ValidUntil)
	codec.String(c, &call.Code)
	codec.Each(c, &call.Shown, func(s *Sighting, c *codec.Coder) {
		codec.Word(c, &s.ID)
		codec.Word(c, &s.Revision)
	})
	codec.Bools(c, &call.More, &call.Garbled)
}

func (call *Call) ended() Moment { return call.Ended }

// Due splits calls that come from many processes into those that had ended by a
// moment, in the order of their ends, and the rest. In that order each is judged
// against all that was known before it.
func Due[C any, P interface {
	*C
	ended() Moment
}](calls []C, by Moment) (due []P, rest []C) {
	for i := range calls {
		if call := P(&calls[i]); call.ended() < by {
			due = append(due, call)
		} else {
			rest = append(rest, calls[i])
		}
	}
	slices.SortFunc(due, func(a, b P) int { return cmp.Compare(a.ended(), b.ended()) })
	return due, rest
}
