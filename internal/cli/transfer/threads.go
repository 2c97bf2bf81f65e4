package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A write during an export gives a thread's later lines another deadline than its earlier ones. If only
// that one is still to come, the cluster has skipped the earlier lines by the time it learns of it.
// So those are sent again at the end.

// maxHeldBytes bounds the expired lines that are kept for that.
const maxHeldBytes = 32 << 20

var errPartOfThread = memory.Errorf(memory.Conflict, "this line is saved, but its thread got another deadline during the export, and earlier lines of it have expired; export anew, and import that file")

// threads follows the verdicts on each thread's lines.
type threads struct {
	seen    map[memory.Hash]*threadLines
	holding []*threadLines // those that have held lines, the oldest first
	held    int64
	again   []*input
}

type threadLines struct {
	deadline     time.Time // of the lines that are live, or zero for none
	live, broken bool      // it has had live lines, and they have run out since
	expired      []*input
	dropped      bool // some of those are no longer kept
}

// note takes in a verdict, and reports whether the thread now lacks lines that cannot be sent again.
func (ts *threads) note(line *input, verdict wire.Verdict, now time.Time) (partial bool) {
	if line.thread == (memory.Hash{}) {
		return false
	}
	t := cmp.Or(ts.seen[line.thread], new(threadLines))
	ts.seen[line.thread] = t
	switch deadline := gjson.GetBytes(line.Text, "expires_at").Time(); {
	case verdict == wire.LineExpired && !deadline.IsZero() && deadline.Before(now.Add(clockSlack)): // and not by a policy
		t.broken = t.live
		ts.hold(t, line)
	case verdict == wire.LineSaved:
		ranOut := t.broken || t.live && !t.deadline.IsZero() && t.deadline.Before(now)
		partial = t.dropped || t.broken || ranOut && !deadline.Equal(t.deadline)
		ts.again = append(ts.again, t.expired...)
		if t.live && !ranOut && !deadline.IsZero() && deadline.Before(now) { // it has taken the thread's
			deadline = t.deadline
		}
		*t = threadLines{deadline: deadline, live: true}
	}
	return partial
}

// clockSlack is how far this machine's clock may be behind the cluster's.
const clockSlack = time.Minute

func (ts *threads) hold(t *threadLines, line *input) {
	if len(t.expired) == 0 {
		ts.holding = append(ts.holding, t)
	}
	t.expired, ts.held = append(t.expired, line), ts.held+weight(line)
	for ; ts.held > maxHeldBytes && len(ts.holding) > 0; ts.holding = ts.holding[1:] {
		oldest := ts.holding[0]
		ts.held, oldest.dropped = ts.held-weight(oldest.expired...), oldest.dropped || len(oldest.expired) > 0
		oldest.expired = nil
	}
}

// toSendAgain returns those lines, in the order of the file.
func (ts *threads) toSendAgain() []*input {
	return slices.SortedFunc(slices.Values(ts.again), func(a, b *input) int { return cmp.Compare(a.Number, b.Number) })
}

// threadOf stands for the thread of a line that is a copy, or is zero.
func threadOf(line *input) memory.Hash {
	if with := gjson.GetBytes(line.Text, "expires_with"); with.IsArray() && gjson.GetBytes(line.Text, "updated_at").Exists() {
		return memory.Hasher{}.Text(with.Raw + line.owner)
	}
	return memory.Hash{}
}
