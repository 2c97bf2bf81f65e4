package check

import (
	"maps"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The hard cases of records whose thread is in doubt.
const (
	RefusedForDoubt Case = "writes refused since a record's thread is in doubt"
	DoubtsMended    Case = "threads that took a new record once their doubts were mended"
)

// MendingCases lists them in order.
var MendingCases = []Case{RefusedForDoubt, DoubtsMended}

// A Mending is what one caller did, a call at a time, to a thread whose records were all in doubt.
// None of them runs out, and it ends before the first call whose outcome is not settled.
type Mending struct {
	Name      string
	Deadlines map[string]Time // of those records, by key
	Steps     []MendingStep
}

// A MendingStep is a put into that thread, a touch, the erase of a key, or a list of it all.
type MendingStep struct {
	Kind     wire.OpKind
	Key      string
	End      Time
	Err      memory.Code
	Deadline Time // that a write has given
	Shown    []Shown
}

// Shown is a record of a list.
type Shown struct {
	Key      string
	Deadline Time
	InDoubt  bool
}

// A mendedThread is the state that the steps so far must have left.
type mendedThread struct {
	doubts   map[string]Time // each keeps its own deadline
	mended   map[string]bool
	deadline Time // of those
	marked   bool // the shard is known to have found the doubts, so that reads show them
}

// JudgeMending demands that a record in doubt keeps its deadline until it is put again or erased,
// and that its thread takes no other write until then, and every write afterwards.
func JudgeMending(m *Mending) *Report {
	j := &judge{}
	j.report.Add(&Report{Calls: len(m.Steps)})
	t := mendedThread{doubts: maps.Clone(m.Deadlines), mended: map[string]bool{}}
	for n, step := range m.Steps {
		if want := t.answer(&step); step.Err != want || step.Kind == wire.List && !t.shows(step.Shown) {
			j.violate(step.End, []Promise{Saved}, "step %d of the mending of %s got %q and %+v, and should get %q in %+v", n+1, m.Name, step.Err, step.Shown, want, t)
			break
		}
		switch _, old := m.Deadlines[step.Key]; {
		case step.Err == memory.Conflict:
			j.test(Saved, RefusedForDoubt)
		case step.Kind == wire.Put && !old:
			j.test(Saved, DoubtsMended)
		}
		t.follow(&step)
	}
	return &j.report
}

func (t *mendedThread) answer(step *MendingStep) memory.Code {
	_, inDoubt := t.doubts[step.Key]
	switch {
	case step.Kind == wire.List, step.Kind == wire.EraseKey, step.Kind == wire.Put && inDoubt:
		return ""
	case step.Kind == wire.Touch && !inDoubt && !t.mended[step.Key]:
		return memory.NotFound
	case len(t.doubts) > 0:
		return memory.Conflict
	}
	return ""
}

func (t *mendedThread) shows(list []Shown) bool {
	for _, shown := range list {
		own, inDoubt := t.doubts[shown.Key]
		asDoubt := inDoubt && shown.Deadline == own && (shown.InDoubt || !t.marked)
		asMended := t.mended[shown.Key] && shown.Deadline == t.deadline && !shown.InDoubt
		if !asDoubt && !asMended {
			return false
		}
	}
	return len(list) == len(t.doubts)+len(t.mended)
}

func (t *mendedThread) follow(step *MendingStep) {
	switch {
	case step.Err != "", step.Kind == wire.List:
	case step.Kind == wire.EraseKey:
		delete(t.doubts, step.Key)
		delete(t.mended, step.Key)
	default:
		delete(t.doubts, step.Key)
		t.mended[step.Key], t.deadline, t.marked = true, step.Deadline, true
	}
}
