package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/lanternway/lethe/internal/wire"
)

// A citation adds evidence to a violation that the report spells out.
type citation struct {
	*judge
	violation *Violation // nil if it is only counted
}

// violate counts a violation, and keeps it if it is among the earliest.
func (j *judge) violate(at Time, promises []Promise, format string, args ...any) citation {
	for _, p := range promises {
		j.report.Broken[p]++
	}
	all := j.report.Violations
	i := sort.Search(len(all), func(i int) bool { return all[i].At > at })
	if i == maxExamples {
		return citation{}
	}
	slices.Sort(promises)
	all = slices.Insert(all, i, Violation{Promises: promises, At: at, What: fmt.Sprintf(format, args...)})
	j.report.Violations = all[:min(len(all), maxExamples)]
	return citation{j, &all[i]}
}

// cite takes calls, admin steps and writes. It skips nil ones.
func (c citation) cite(evidence ...any) {
	if c.violation == nil {
		return
	}
	for _, item := range evidence {
		var text string
		switch item := item.(type) {
		case *Call:
			text = c.describeCall(item)
		case *write:
			text = c.describeWrite(item)
		case *Step:
			call, _ := json.Marshal(item.Call)
			reply, _ := json.Marshal(item.Reply)
			text = fmt.Sprintf("%s to %s admin %s → %.600s", c.clock(item.Start), c.clock(item.End), call, reply)
		}
		if text != "" {
			c.violation.Evidence = append(c.violation.Evidence, text)
		}
	}
}

// String lists the calls as violations cite them.
func (h *History) String() string {
	j := newJudge(h, Options{})
	var lines []string
	for i := range h.Calls {
		lines = append(lines, j.describeCall(&h.Calls[i]))
	}
	return strings.Join(lines, "\n")
}

// clock writes a time in seconds since the history's first event.
func (j *judge) clock(t Time) string {
	if t == Never {
		return "never"
	}
	return fmt.Sprintf("%.6fs", float64(t-j.origin)/float64(second))
}

func (j *judge) describeExpiry(got Time, w *write) string {
	return fmt.Sprintf("expires_at %s, not from %s to %s", j.clock(got), j.clock(w.shown.from), j.clock(w.shown.until))
}

func (j *judge) describeWrite(w *write) string {
	if w == nil {
		return ""
	}
	text := j.describeCall(w.call)
	if w.outcome == unknown && w.revision != 0 {
		text += fmt.Sprintf("; seen as revision %d", w.revision)
	}
	if w.closes != 0 {
		text += fmt.Sprintf("; expires from %s to %s", j.clock(w.opens), j.clock(w.closes))
	}
	if len(w.call.Ops) > 1 {
		text += fmt.Sprintf("; see operation %d", w.index+1)
	}
	return text
}

func (j *judge) describeCall(call *Call) string {
	if call == nil {
		return ""
	}
	var ops []string
	for i := range call.Ops {
		text := j.describeOp(&call.Ops[i])
		if i < len(call.Results) && call.Results[i].Err != "" {
			text += " → " + string(call.Results[i].Err)
		} else if i < len(call.Results) {
			text += " → " + j.describeResult(&call.Ops[i], &call.Results[i])
		}
		ops = append(ops, text)
	}
	text := fmt.Sprintf("%s to %s %s v%d owner %q: %s",
		j.clock(call.Start), j.clock(call.End), call.Process, call.Version, call.Owner, strings.Join(ops, " | "))
	if call.Err != "" {
		text += " → " + string(call.Err)
	}
	if call.ID != "" {
		text += "; id " + call.ID
	}
	if during := j.erasOf(call.Start, call.End); during.last > 0 {
		text += "; " + j.describeEra(during.first)
		if during.last > during.first {
			text += ", or up to " + j.describeEra(during.last)
		}
	}
	return text
}

func (j *judge) describeEra(e era) string {
	switch {
	case e == 0:
		return "before any migration"
	case e.isOpen():
		return j.migrationOf(e).Name + " open"
	}
	return j.migrationOf(e).Name + " " + string(j.migrationOf(e).outcome)
}

var opNames = map[wire.OpKind]string{
	wire.Get: "get", wire.List: "list", wire.Search: "search", wire.ListNamespaces: "list namespaces",
	wire.Put: "put", wire.Touch: "touch",
	wire.EraseKey: "erase", wire.EraseNamespace: "erase namespace", wire.EraseOwner: "erase owner",
}

func (j *judge) describeOp(op *Op) string {
	parts := []string{opNames[op.Kind], op.Namespace.String()}
	add := func(wanted bool, format string, arg func() any) {
		if wanted {
			parts = append(parts, fmt.Sprintf(format, arg()))
		}
	}
	add(op.Key != "", "%q", func() any { return op.Key })
	add(op.Value != "", "%.60s", func() any { return op.Value })
	add(op.TTL != 0, "ttl %v", func() any { return op.TTL })
	add(op.Deadline != 0, "expires %s", func() any { return j.clock(op.Deadline) })
	add(op.IfRevision != nil, "if_revision %d", func() any { return *op.IfRevision })
	add(op.IfEpoch != nil, "if_epoch %d", func() any { return *op.IfEpoch })
	add(op.IfOwnerEpoch != nil, "if_owner_epoch %d", func() any { return *op.IfOwnerEpoch })
	add(op.IfSourcesEpoch != nil, "if_sources_epoch %d", func() any { return *op.IfSourcesEpoch })
	add(op.KeepSources, "keep_sources %t", func() any { return true })
	add(op.derives(), "derived from %v", func() any { return op.Sources })
	add(op.Filter != "", "filter %s", func() any { return op.Filter })
	add(op.Query != "", "query %q", func() any { return op.Query })
	add(op.Ranking != nil, "%+v", func() any { return *op.Ranking })
	add(op.Renew, "%s", func() any { return "renewing" })
	add(op.Limit != 0, "limit %d", func() any { return op.Limit })
	add(op.After != 0, "after revision %d", func() any { return op.After })
	return strings.Join(parts, " ")
}

func (j *judge) describeResult(op *Op, result *Result) string {
	text := fmt.Sprintf("epoch %d", result.Epoch)
	switch {
	case op.Kind.Erases():
		return text
	case op.Kind.Writes():
		return fmt.Sprintf("%s, revision %d", text, result.Revision)
	case op.Kind == wire.ListNamespaces:
		return fmt.Sprintf("%s, %v", text, result.Namespaces)
	}
	revisions := make([]uint64, len(result.Rows))
	for i, row := range result.Rows {
		revisions[i] = row.Revision
	}
	if text = fmt.Sprintf("%s, revisions %v", text, revisions); len(result.Cursor) > 0 {
		text += " and more"
	}
	return text
}
