package drill

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/verify/check"
)

// A Report is the outcome of a drill.
type Report struct {
	// Passed is true if the drill ran to its end, and every promise was tested and held.
	Passed     bool               `json:"passed"`
	Seed       uint64             `json:"seed"`
	Seconds    float64            `json:"seconds"`
	Calls      int                `json:"calls"`
	Verdicts   []Verdict          `json:"verdicts"`
	HardCases  map[check.Case]int `json:"hard_cases"`
	Faults     []FaultTally       `json:"faults"`
	Violations []check.Violation  `json:"violations"`      // the earliest few
	Error      string             `json:"error,omitempty"` // a stall, a crash, or a fault without effect
	Kept       string             `json:"kept,omitempty"`  // the directory with the logs and the history

	judged check.Report
}

// A Verdict is on one promise.
type Verdict struct {
	Promise    check.Promise `json:"promise"`
	Title      string        `json:"title"`
	Holds      bool          `json:"holds"`
	Cases      int           `json:"cases"`
	Violations int           `json:"violations"`
}

// A FaultTally is what one kind of fault cost.
type FaultTally struct {
	Kind            string  `json:"kind"`
	Times           int     `json:"times"`
	LongestUnserved float64 `json:"longest_unserved_seconds"` // for any one owner
	FailedCalls     int     `json:"failed_calls"`
}

func (r *Report) addIncidents(all []incident, o outages) (err error) {
	for _, in := range all {
		i := slices.IndexFunc(r.Faults, func(t FaultTally) bool { return t.Kind == in.name })
		if i < 0 {
			i, r.Faults = len(r.Faults), append(r.Faults, FaultTally{Kind: in.name})
		}
		tally := &r.Faults[i]
		tally.Times++
		if slices.ContainsFunc(faults, func(f fault) bool { return f.name == in.name && f.lane != ofNodes }) {
			continue // what the nodes did meanwhile is not its doing
		}
		longest, failed := o.during(in.span)
		tally.LongestUnserved, tally.FailedCalls = max(tally.LongestUnserved, longest.Seconds()), tally.FailedCalls+failed
		if in.name == plannedRestart && failed > 0 {
			err = fmt.Errorf("a planned restart failed %s", count(failed, "call"))
		}
	}
	return err
}

func (r *Report) conclude(err error, took time.Duration) {
	r.Passed, r.Seconds = err == nil, took.Seconds()
	r.Calls, r.HardCases = r.judged.Calls, r.judged.Hard
	r.Violations = append([]check.Violation{}, r.judged.Violations...)
	r.Faults = append([]FaultTally{}, r.Faults...)
	slices.SortFunc(r.Faults, func(a, b FaultTally) int { return strings.Compare(a.Kind, b.Kind) })
	for _, p := range check.Promises {
		r.Verdicts = append(r.Verdicts, Verdict{p, p.Title(), r.judged.Holds(p), r.judged.Tested[p], r.judged.Broken[p]})
		r.Passed = r.Passed && r.judged.Holds(p)
	}
	if err != nil && !errors.Is(err, errBroken) {
		r.Error = err.Error()
	}
}

var meanings = map[check.Promise]string{
	check.Saved:          "acknowledged writes survive; none lacks a lifetime",
	check.Gone:           "nothing erased or expired is returned",
	check.Linearizable:   "reads reflect every acknowledged change",
	check.Fenced:         "below the floor, errors and never data",
	check.ProvenRollback: "a rollback revives nothing and loses nothing",
	check.Available:      "outside faults, calls are answered",
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	if len(r.Faults) > 0 {
		fmt.Fprintln(w, "\n  Fault\tTimes\tLongest an owner went unserved\tFailed calls")
	}
	for _, f := range r.Faults {
		if f.LongestUnserved == 0 {
			fmt.Fprintf(w, "  %s\t%d\t-\t-\n", f.Kind, f.Times)
		} else {
			fmt.Fprintf(w, "  %s\t%d\t%.2f s\t%d\n", f.Kind, f.Times, f.LongestUnserved, f.FailedCalls)
		}
	}

	fmt.Fprintf(w, "\nThe checker has judged %s:\n\n", count(r.Calls, "recorded call"))
	for _, v := range r.Verdicts {
		verdict := "holds"
		if v.Violations > 0 {
			verdict = "BROKEN " + count(v.Violations, "time")
		} else if !v.Holds {
			verdict = "NOT TESTED"
		}
		fmt.Fprintf(w, "  %s %s\t%s\t%s\t%s\n", v.Promise, v.Title, verdict, count(v.Cases, "case"), meanings[v.Promise])
	}
	for _, v := range r.Violations {
		fmt.Fprintf(w, "\n%s\n", show.SafeLines(v.String()))
	}
	if r.Error != "" {
		fmt.Fprintf(w, "\nThe drill did not finish: %s\n", show.SafeLines(strings.ReplaceAll(r.Error, "\t", "    ")))
	}
	if r.Passed {
		fmt.Fprintln(w, "\nAll five promises hold.")
	}
	if r.Kept != "" {
		fmt.Fprintf(w, "\nThe logs and the history are in %s. The seed was %d.\n", r.Kept, r.Seed)
	}
}
