package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkService demands that the calls outside faults were served. Without it, a
// store that refuses everything would keep every promise.
func (j *judge) checkService() {
	recovery := Time(j.Recovery.Microseconds())
	troubles := j.troubles(recovery)
	var failed []any
	calls, failures := 0, 0
	for i := range j.Calls {
		call := &j.Calls[i]
		if call.Err == memory.ExpiryRequired && slices.ContainsFunc(call.Ops, lacksExpiry) {
			j.test(Saved, NoExpiryRefused)
		}
		if call.Err == memory.Conflict && call.erasesAndRevises() && !j.isExpected(call) {
			j.violate(call.End, []Promise{Linearizable}, "a batch that erases and revises got conflict without a cause").cite(call)
		}
		cutOff := call.End == Never && call.Start+recovery > j.finish
		if cutOff || troubles[""].overlap(call) || troubles[call.Process].overlap(call) {
			continue
		}
		if calls++; call.End == Never || call.Err != "" && !j.isExpected(call) || call.lostReads() && !j.excused[call] {
			if failures++; len(failed) < 5 {
				failed = append(failed, call)
			}
		}
	}
	j.report.Tested[Available] += calls - failures
	if float64(calls-failures) < j.MinServed*float64(calls) {
		j.violate(j.finish, []Promise{Available}, "%d of %d calls outside faults failed; %g%% must be served", failures, calls, 100*j.MinServed).
			cite(failed...)
	}
}

// spans are in order, and apart.
type spans []span

func (all spans) overlap(call *Call) bool {
	i := sort.Search(len(all), func(i int) bool { return all[i].until >= call.Start })
	return i < len(all) && all[i].from <= call.End
}

// troubles returns when each process had an excuse. Those of all are under "".
func (j *judge) troubles(recovery Time) map[string]spans {
	troubles := map[string]spans{}
	for _, f := range slices.SortedFunc(slices.Values(j.Faults), func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) }) {
		process, until := "", f.End.plus(recovery)
		switch f.Kind {
		case EvidenceRemoved:
			continue
		case ProcessPaused:
			process = f.Target
		default:
		}
		if all := troubles[process]; len(all) > 0 && f.Start <= all[len(all)-1].until {
			all[len(all)-1].until = max(all[len(all)-1].until, until)
		} else {
			troubles[process] = append(all, span{f.Start, until})
		}
	}
	return troubles
}

func lacksExpiry(op Op) bool {
	return (op.Kind == wire.Put || op.Kind == wire.Touch) && op.TTL == 0 && op.Deadline == 0
}

// isExpected reports whether a failure is the right answer, or is judged elsewhere.
func (j *judge) isExpected(call *Call) bool {
	if call.isSettled() && call.writes() || call.Err == memory.NameRetired || j.excused[call] ||
		j.overtaken(call, (*floors).asked) <= call.End {
		return true
	}
	for _, m := range j.migrations {
		if call.Version >= m.Version && m.evicting <= call.End && call.Start <= m.ended.latest.plus(grace) {
			return true
		}
	}
	return slices.ContainsFunc(call.Ops, func(op Op) bool {
		return call.Err == memory.ExpiryRequired && lacksExpiry(op) ||
			call.Err == memory.InvalidRequest && op.Deadline != 0 && op.Deadline <= call.End.plus(clockError) ||
			call.Err == memory.Conflict && (j.mayNotMap(call, &op) || j.mayBeBoundedByTwin(call, &op)) || j.mayBeClosed(call, &op)
	})
}

// mayNotMap reports whether a put had a field of the other layout while a migration was under way.
func (j *judge) mayNotMap(call *Call, op *Op) bool {
	return slices.ContainsFunc(j.migrations, func(m *migration) bool {
		_, side := m.twin(scopeOf(call, op).name())
		foreign := m.Fields
		if side == oldSide {
			foreign = invert(m.Fields)
		}
		return side != neither && m.began.earliest <= call.End && renameFields(op.Value, foreign) != op.Value
	})
}

// mayBeBoundedByTwin reports whether a list had a bound in the layout of an open migration that its version is not shown.
func (j *judge) mayBeBoundedByTwin(call *Call, op *Op) bool {
	return op.Order != nil && slices.ContainsFunc(j.migrations, func(m *migration) bool {
		shown, other := m.from.key, m.to.key
		if call.Version >= m.Version {
			shown, other = other, shown
		}
		return m.From.Key != nil && m.began.earliest <= call.End && call.Start <= m.ended.latest.plus(grace) &&
			(other.fitsBetter(op.Order.Start, shown) || other.fitsBetter(op.Order.End, shown))
	})
}

func (t *template) fitsBetter(text string, than *template) bool {
	variables := map[string]string{}
	return t.bind(text, variables) && (!than.bind(text, variables) || len(t.text) > len(than.text))
}

// mayBeClosed reports whether an operation is on the new names of a migration that was preparing.
func (j *judge) mayBeClosed(call *Call, op *Op) bool {
	return slices.ContainsFunc(j.migrations, func(m *migration) bool {
		if call.End < m.began.earliest || call.Start > m.began.latest.plus(grace) {
			return false
		}
		_, fits := m.to.bindScope(scopeOf(call, op).name(), map[string]string{})
		return fits && (op.Kind.Writes() || m.renamesOwners())
	})
}
