package check

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The hard cases of threads.
const (
	ListedByKey      Case = "lists in the order of their keys"
	KeptByItsThread  Case = "records read after their own lifetime, in a thread that went on"
	ThreadBeganAnew  Case = "reads of a thread that had ended, and was written again"
	CheckStoppedPuts Case = "batches that a check refused"
)

// ConversationCases lists them in order.
var ConversationCases = []Case{ListedByKey, KeptByItsThread, ThreadBeganAnew, CheckStoppedPuts}

// A Conversation is what one caller did, a call at a time, to records that share a lifetime.
// It ends before the first call whose outcome is not settled. Its keys are those before any re-key.
type Conversation struct {
	Name string
	// LeastCap is the shortest that a policy on it can have, or zero if none covers it.
	LeastCap Time
	Turns    []Turn
}

// A Turn is a batch of puts, touches, checks and erases, or all pages of one list by key.
type Turn struct {
	Ops        []Op
	Start, End Time
	Err        memory.Code
	Values     []string // that the list showed
	Deadlines  []Time   // of those, or of the puts and touches
	Pages      int
}

// A thread is the puts of its live records, by key.
type thread map[string]*Op

// JudgeConversation keeps each state that the thread can be in, and demands that one explains every answer.
// So its records live for as long as the last write said, end together, and stay gone.
func JudgeConversation(c *Conversation) *Report {
	j := &judge{}
	j.report.Add(&Report{Calls: len(c.Turns)})
	states, ends, endings := []thread{{}}, window{opens: Never, closes: Never}, 0
	ownEnds := map[string]Time{} // of each value's put
	for n := range c.Turns {
		turn := &c.Turns[n]
		if turn.Start > ends.closes {
			states, ends, endings = []thread{{}}, window{opens: Never, closes: Never}, endings+1
		} else if turn.End >= ends.opens {
			states = append(states, thread{})
		}
		if states = turn.explain(states, turn.End >= ends.opens); len(states) == 0 {
			j.violate(turn.End, []Promise{Saved, Gone, Linearizable}, "no state of %s explains turn %d, which got %q and %q", c.Name, n+1, turn.Err, turn.Values)
			break
		}
		if !c.follow(turn, &ends, ownEnds) {
			j.violate(turn.End, []Promise{Saved}, "turn %d of %s shows a deadline that is not the thread's", n+1, c.Name)
		}
		switch {
		case turn.Err != "" && turn.Ops[0].Kind == wire.CheckKey:
			j.test(Linearizable, CheckStoppedPuts)
		case slices.ContainsFunc(turn.Values, func(value string) bool { return ownEnds[value] < turn.Start }):
			j.test(Saved, KeptByItsThread)
		case len(turn.Values) > 0 && endings > 0:
			j.test(Gone, ThreadBeganAnew)
		}
	}
	return &j.report
}

// follow moves the thread's end by a turn's writes, and reports whether the turn has shown it rightly.
func (c *Conversation) follow(turn *Turn, ends *window, ownEnds map[string]Time) bool {
	deadlines := turn.Deadlines
	for _, op := range turn.Ops {
		if turn.Err != "" || op.Kind != wire.Put && op.Kind != wire.Touch {
			continue
		}
		earliest, latest := op.deadline(turn.Start), op.deadline(turn.End)
		if c.LeastCap != 0 {
			earliest = min(earliest, turn.Start+c.LeastCap)
		}
		*ends = window{opens: earliest.plus(-clockError), closes: latest.plus(grace), shown: span{earliest.plus(-clockError), latest.plus(clockError)}}
		if ownEnds[op.Value] = ends.closes; len(deadlines) == 0 || !ends.shown.has(deadlines[0]) {
			return false
		}
		if c.LeastCap == 0 {
			ends.shown = span{deadlines[0], deadlines[0]}
		}
		deadlines = deadlines[1:]
	}
	return !slices.ContainsFunc(deadlines, func(t Time) bool { return !ends.shown.has(t) })
}

// explain returns the states after the turn, from those that it fits.
func (t *Turn) explain(states []thread, mayEnd bool) (after []thread) {
	for _, state := range states {
		var fits bool
		if order := t.Ops[0].Order; order == nil {
			state, fits = state.apply(t.Ops, t.Err)
		} else if want := state.list(order); t.Pages > 1 && mayEnd && len(t.Values) < len(want) { // between two pages
			state, fits = thread{}, slices.Equal(t.Values, want[:len(t.Values)])
		} else {
			fits = slices.Equal(t.Values, want)
		}
		if fits && !slices.ContainsFunc(after, func(other thread) bool { return maps.Equal(other, state) }) {
			after = append(after, state)
		}
	}
	return after
}

func (t thread) list(order *KeyOrder) (values []string) {
	for _, key := range slices.Sorted(maps.Keys(t)) {
		if order.has(key) {
			values = append(values, t[key].Value)
		}
	}
	if order.Descending {
		slices.Reverse(values)
	}
	return values
}

func (t thread) apply(ops []Op, got memory.Code) (_ thread, fits bool) {
	next := maps.Clone(t)
	for i, op := range ops {
		switch {
		case op.Kind == wire.Put:
			next[op.Key] = &ops[i]
		case op.Kind == wire.EraseKey:
			delete(next, op.Key)
		case op.Kind.Erases():
			clear(next)
		case next[op.Key] == nil: // a check or a touch
			return t, got == memory.NotFound
		}
	}
	return next, got == ""
}
