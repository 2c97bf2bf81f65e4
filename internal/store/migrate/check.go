package migrate

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// The check counts the rows to move and those in the way. It changes no live row, so from store floor 5
// the leader makes it alone, on snapshots, and logs only what it has found. Any snapshot from after
// the step began will do, since every later write is held to the same rules.
//
// It also deletes dead rows, so that none lies under a new name when that comes into use. That takes
// the log, so the leader stops at the first, and a Batch goes on from there.

// A Finding is what the check has found between two cursors.
type Finding struct {
	Step       uint64          `json:"step"`
	From       barrier.Cursor  `json:"from"`
	To         barrier.Cursor  `json:"to"`
	Done       bool            `json:"done,omitzero"`
	Rows       uint64          `json:"rows"`
	ToMove     uint64          `json:"to_move"`
	Collisions uint64          `json:"collisions,omitzero"`
	Collision  *wire.Collision `json:"collision,omitempty"`

	OffTheLog bool `json:"-"` // some collision is one that a Batch would not see below store floor 6
}

// NextFinding returns an empty one where the check stands.
func (r *Run) NextFinding() Finding { return Finding{Step: r.Step, From: r.Cursor, To: r.Cursor} }

// Extend adds the rows of a View's allowance to a Finding, and reports whether it has stopped at a dead one.
// One that is made ahead of the check passes those.
func (r *Run) Extend(f *Finding, v *barrier.View, mapping *rekey.Mapping, ahead bool) (atDeadRow bool) {
	c := checker{mapping: mapping, strict: true, found: f, threads: new(v.Threads().With(mapping))}
	reach := r.reachOfCheck(v, mapping)
	f.Done = v.Pass(&f.To, func(o *barrier.Owner, from uint64) uint64 {
		var dead uint64
		next := o.Visit(o.Selected(reach.of(o), from), func(row *barrier.Row) {
			if live, fate := o.Judge(row); fate == barrier.Alive {
				c.vet(o, live)
			} else if !r.DryRun && !ahead {
				dead, atDeadRow = row.Revision(), true
				o.Allow(0)
			}
		})
		return cmp.Or(dead, next)
	})
	return atDeadRow
}

// Take applies a Finding. One that does not start where the check stands is a repeat, and does nothing.
func (r *Run) Take(f *Finding) {
	if r.Phase == wire.Check && r.Running() && f.Step == r.Step && f.From == r.Cursor {
		r.Cursor, r.Done = f.To, f.Done
		r.Covered.Rows += f.Rows
		r.count(f)
	}
}

func (r *Run) count(f *Finding) {
	r.ToMove, r.Collisions, r.Collision = r.ToMove+f.ToMove, r.Collisions+f.Collisions, cmp.Or(r.Collision, f.Collision)
}

// check is the pass that goes through the log.
func (p *pass) check(o *barrier.Owner, from uint64) uint64 {
	c := checker{mapping: p.mapping, strict: p.strict, found: new(Finding)}
	if o.Whole {
		if p.threads == nil {
			p.threads = new(o.Threads().With(p.mapping))
		}
		c.threads = p.threads
		defer func() { p.Covered.Rows += c.found.Rows }()
	}
	defer p.count(c.found)
	return o.Visit(o.Selected(p.reach.of(o), from), func(row *barrier.Row) {
		if live, alive := o.Reap(row); alive {
			c.vet(o, live)
		}
	})
}

// Collides says, in words that hold no name, if the leader's check would count a record as in the way.
func Collides(m *rekey.Mapping, o *barrier.Owner, live barrier.Live) (problem string) {
	c := checker{mapping: m, strict: true, found: new(Finding), threads: new(o.Threads().With(m))}
	if c.vet(o, live); c.found.Collision == nil {
		return ""
	}
	return c.found.Collision.Reason
}

type checker struct {
	mapping *rekey.Mapping
	strict  bool
	found   *Finding
	threads *rekey.Threads // with the migration; nil in the log of store version 5, which looks at neither threads nor owners' parts

	twins  rekey.Twins
	mapped []byte
}

func (c *checker) vet(o *barrier.Owner, live barrier.Live) {
	var problem string
	side, twin, paired := c.twins.Pair(c.mapping, live.Name())
	switch c.found.Rows++; side {
	case rekey.New:
		problem = "its name fits the new layout already"
	case rekey.Old:
		c.found.ToMove++
		value := live.Value()
		if _, maps := c.mapping.ValueIn(&c.mapped, value, rekey.New); !paired || !maps {
			_, _, problem = Translate(c.mapping, live.Name(), value) // for its words
		}
	case rekey.Neither:
	}
	if problem = cmp.Or(problem, Strands(c.mapping, live.Ancestors())); problem == "" && c.strict {
		problem = cmp.Or(Takes(c.mapping, o.Names, live.Name()), Takes(c.mapping, o.Names, live.Ancestors()...))
	}
	if problem == "" && c.threads != nil {
		problem = cmp.Or(c.breaksThread(o, live), Hides(c.mapping, live.Name()), misspells(c.mapping, o.Names, side, live.Name(), twin))
		c.found.OffTheLog = c.found.OffTheLog || problem != ""
	}
	if problem == "" && o.StoreFence >= memory.WholeConversations {
		problem = Unthreads(c.mapping, o.Names, live.Name(), live.Unindexed())
	}
	if problem == "" {
		return
	}
	if c.found.Collisions++; c.found.Collision == nil {
		c.found.Collision = &wire.Collision{Row: wire.RowRef{Place: o.Place(), Revision: live.Revision()}, Reason: problem}
	}
}

// breaksThread passes a record that an earlier migration has taken out of its thread.
func (c *checker) breaksThread(o *barrier.Owner, live barrier.Live) (problem string) {
	origin := live.ExpiresWith()
	if o.Proven { // a record in a part of its thread must stay in that thread too
		origin = live.TouchedWith()
	}
	if origin == nil {
		return ""
	}
	if _, stays := c.threads.Of(live.Name(), *origin); stays {
		return ""
	}
	if _, was := o.Threads().Of(live.Name(), *origin); !was {
		return ""
	}
	return "it shares a lifetime by expires_with, and its thread would be split or merged with another; " +
		"rename the thread's whole namespace to one that has no threads, or put the record again without expires_with"
}
