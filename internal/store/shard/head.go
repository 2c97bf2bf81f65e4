package shard

import (
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// ReadHead is Read for a request of gets and lists, on the Head of its place. Without a
// reader it may find only a Partial. With one, the Head learns what it lacked.
func (a Admission) ReadHead(most int, head *barrier.Head, r kv.Reader, present memory.Time, slow func() bool) Found {
	m := headReadings.Get().(*headReading)
	found := a.read(&m.reading, most, r, m.view.Open(head, r, &a.state.rules.barrier, a.state.time, present), slow)
	*m = headReading{}
	headReadings.Put(m)
	return found
}

// A headReading is what a read needs only while it runs.
type headReading struct {
	reading reading
	view    barrier.HeadView
}

var headReadings = sync.Pool{New: func() any { return new(headReading) }}

// A Partial is the Results that a Head had. It spares a batch the reading of all its Ops
// from the store because of one.
type Partial struct {
	results []wire.Result
	missed  []int
	bytes   int
}

// Missed counts the Ops that are still to be read.
func (p *Partial) Missed() int { return len(p.missed) }

// After returns the Admission that reads only what a Partial of its own lacks. It
// must get the rows of the same moment.
func (a Admission) After(p *Partial) Admission {
	a.begun = p
	return a
}
