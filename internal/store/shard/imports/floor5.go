package imports

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errNeedsWhole = memory.Errorf(memory.Conflict, "at store floor 5 this line could bring back what has ended here, undo a later deadline, or leave a part of a thread; "+
	"run `lethe floor raise --fleet store 6`, and import it again")

// An outcome is what a line does to the memories.
type outcome struct {
	refused, comes, endsThread bool
	deadline                   memory.Time // of its record, if that comes or gets another
}

// CheckAtFloor5 is the leader's refusal of the lines that store version 6 would judge otherwise. It applies none.
func (im *Import) CheckAtFloor5() *memory.Error {
	latest := map[memory.Hash]memory.Time{} // of each thread's words so far
	for i := range im.req.Ops {
		op := &im.req.Ops[i]
		if op.Line == nil || !op.Line.Copies() || im.rules.CheckName(im.req.NameOf(op)) != nil || im.checkClock(op.Line) != nil ||
			op.ExpiresWith == nil && im.allScopes != nil && im.epoch == 0 && op.Line.Former.Erased == 0 {
			continue
		}
		right, c := im.outcomeOf(op, true)
		t := c.thread
		wrong := c.ours && right.deadline != 0 && im.threadEditedBy(c) != nil
		if t != nil {
			wrong = right.comes && c.ranOutHere() && refreshedAt(op.Line) < latest[t.scope]
			latest[t.scope] = max(latest[t.scope], c.moves.At)
		}
		logged, c := im.outcomeOf(op, false)
		if t != nil && t.live && logged.deadline != 0 && min(refreshedAt(c.Line), im.entry.Time) < t.renewal.At { // it would not move the thread
			c.Lifetime.Deadline = t.deadline
			logged.deadline = c.newDeadline()
		}
		if im.entry.Erases.LookedTooLong() {
			return errTooManyLooks
		} else if !logged.refused && (wrong || logged != right) {
			return wire.InOp(errNeedsWhole, i, len(im.req.Ops))
		}
	}
	return nil
}

func (im *Import) outcomeOf(op *wire.Op, whole bool) (outcome, *candidate) {
	im.whole = whole
	c := im.candidateOf(op)
	verdict, refusal := im.judge(op.Line, c)
	if verdict == wire.LineSaved {
		return outcome{comes: c.bringsContent(), deadline: c.newDeadline()}, c
	}
	return outcome{refused: refusal != nil, endsThread: c.latest && c.moves.At != 0 && c.thread.live && c.Lifetime.Deadline <= im.entry.Time}, c
}

func (c *candidate) newDeadline() memory.Time {
	if !c.bringsContent() && c.Lifetime.Deadline == c.live.OwnDeadline() {
		return 0
	}
	return c.Lifetime.Deadline
}
