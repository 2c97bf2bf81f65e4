package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The conditions under which turns per CPU-second count.
const (
	maxReadP99Ms = 10
	minAnswered  = 0.999
)

// A Report is the outcome of a run.
type Report struct {
	Config  Config  `json:"config"`
	Seconds float64 `json:"seconds"`
	// Turns is the calls that were answered rightly, divided by the calls in a turn.
	Turns             float64 `json:"turns"`
	TurnsPerSecond    float64 `json:"turns_per_second"`
	TurnsPerCPUSecond float64 `json:"turns_per_cpu_second"`
	// Unmet lists the conditions for that figure which the run did not meet.
	Unmet []string `json:"unmet"`
	CPU   CPU      `json:"cpu_seconds"`

	Answered float64 `json:"answered"` // the share of calls, from 0 to 1
	List     Calls   `json:"list"`
	Get      Calls   `json:"get"`
	Put      Calls   `json:"put"`
	Read     Calls   `json:"read"` // lists and gets together
	Turn     Calls   `json:"turn"`

	Rollback *Rollback `json:"rollback,omitempty"`

	// These include the load, the warm-up and the re-key.
	Wrong         int64     `json:"wrong"`
	WrongExamples []string  `json:"wrong_examples"`
	Failures      []Failure `json:"failures"`
}

// Calls describes the calls of one kind. Latencies include those that failed.
type Calls struct {
	Calls    int64   `json:"calls"` // sent or due
	Answered int64   `json:"answered"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	P999     float64 `json:"p999_ms"`
	Max      float64 `json:"max_ms"`
}

// A Failure is the calls that ended with one code.
type Failure struct {
	Code    memory.Code `json:"code"`
	Calls   int64       `json:"calls"`
	Example string      `json:"example"`
}

// CPU is the processor time that the measured turns took, in seconds.
type CPU struct {
	Total   float64            `json:"total"`
	Bench   float64            `json:"bench"` // the processes that made the turns: the store's client, and the checks
	Servers map[string]float64 `json:"servers"`
	Unknown []string           `json:"unknown"` // servers that were down, or had restarted
}

func (cpu *CPU) add(before, after map[string]float64, own float64) {
	cpu.Total, cpu.Bench = cpu.Total+own, cpu.Bench+own
	all := maps.Clone(after)
	maps.Copy(all, before)
	for _, server := range slices.Sorted(maps.Keys(all)) {
		if used := after[server] - before[server]; used >= 0 {
			cpu.Servers[server], cpu.Total = cpu.Servers[server]+used, cpu.Total+used
		} else if !slices.Contains(cpu.Unknown, server) {
			cpu.Unknown = append(cpu.Unknown, server)
		}
	}
}

func (t *tally) of(kinds ...kind) (c Calls) {
	latencies := newHistogram()
	for _, k := range kinds {
		c.Calls, c.Answered = c.Calls+t.Calls[k], c.Answered+t.Answered[k]
		latencies.Merge(t.Microseconds[k].Histogram)
	}
	ms := func(percentile float64) float64 { return float64(latencies.ValueAtPercentile(percentile)) / 1000 }
	c.P50, c.P99, c.P999, c.Max = ms(50), ms(99), ms(99.9), ms(100)
	return c
}

func (b *Bench) report(t *tally, wrong int64, took time.Duration, cpu CPU, rollback *Rollback) *Report {
	all := t.of(list, get, put)
	turns := float64(all.Answered-wrong) / float64(b.callsPerTurn())
	report := &Report{
		Config: b.Config, Seconds: took.Seconds(), CPU: cpu, Rollback: rollback, Unmet: []string{},
		Turns: turns, TurnsPerSecond: turns / took.Seconds(), TurnsPerCPUSecond: turns / cpu.Total,
		Answered: float64(all.Answered) / float64(max(all.Calls, 1)),
		List:     t.of(list), Get: t.of(get), Put: t.of(put), Read: t.of(list, get), Turn: t.of(wholeTurn),
		Wrong:         b.faults.wrong,
		WrongExamples: append([]string{}, b.faults.examples...),
		Failures:      append([]Failure{}, b.faults.failures...),
	}
	require := func(met bool, condition string, args ...any) {
		if !met {
			report.Unmet = append(report.Unmet, fmt.Sprintf(condition, args...))
		}
	}
	require(report.Wrong == 0, "no wrong answer")
	require(report.Answered >= minAnswered, "%g%% of calls answered", 100*minAnswered)
	require(b.Rate > 0, "an open loop")
	require(report.Read.P99 <= maxReadP99Ms, "read p99 within %d ms", maxReadP99Ms)
	require(len(cpu.Unknown) == 0, "the CPU time of %s", strings.Join(cpu.Unknown, ", "))
	return report
}

// Err is not nil if the store gave a wrong answer, or none at all.
func (r *Report) Err() error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("%d answers were wrong; the first: %s", r.Wrong, r.WrongExamples[0])
	case r.Turns == 0:
		return errors.New("no call was answered")
	}
	return nil
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	c := &r.Config
	loop := fmt.Sprintf("closed loop of %d", c.Concurrency)
	if c.Rate > 0 {
		loop = fmt.Sprintf("open loop at %g turns/s", c.Rate)
	}
	fmt.Fprintf(w, "%d owners (skew %g) with %d records of %d B; %s for %.1f s\n\n", c.Owners, c.Skew, c.Records, c.ValueBytes, loop, r.Seconds)

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\tper turn\tcalls\tanswered\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t\n")
	row := func(name string, perTurn int, c Calls) {
		if perTurn > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t\n", name, perTurn, c.Calls, c.Answered, c.P50, c.P99, c.P999, c.Max)
		}
	}
	row("list", c.Lists, r.List)
	row("get", c.Gets, r.Get)
	row("put", c.Puts, r.Put)
	row("turn", 1, r.Turn)
	table.Flush()

	fmt.Fprintf(w, "\nAnswered  %.3f%%\n", 100*r.Answered)
	for _, f := range r.Failures {
		fmt.Fprintf(w, "          %d failed like this: %s\n", f.Calls, f.Example)
	}
	fmt.Fprintf(w, "Wrong     %d\n", r.Wrong)
	for _, example := range r.WrongExamples {
		fmt.Fprintf(w, "          %s\n", example)
	}
	fmt.Fprintf(w, "Rate      %.0f turns/s, %.0f calls/s\n", r.TurnsPerSecond, r.TurnsPerSecond*float64(c.callsPerTurn()))
	fmt.Fprintf(w, "CPU       %.2f s: %.2f in this process, %.2f in %d servers\n", r.CPU.Total, r.CPU.Bench, r.CPU.Total-r.CPU.Bench, len(r.CPU.Servers))
	fmt.Fprintf(w, "\n%.0f correct turns per CPU-second\n", r.TurnsPerCPUSecond)
	if len(r.Unmet) > 0 {
		fmt.Fprintf(w, "This figure counts only with: %s.\n", strings.Join(r.Unmet, "; "))
	}
	if r.Rollback != nil {
		r.Rollback.print(w, r.Read.P99)
	}
}
