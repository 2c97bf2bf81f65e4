package standin

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A Report is the outcome of a run.
type Report struct {
	Config   Config `json:"config"`
	Nodes    int    `json:"nodes"`
	Loaded   int64  `json:"loaded"`
	Calls    int64  `json:"calls"`
	Erases   int64  `json:"erases"`
	ReadBack int64  `json:"read_back"`

	Verdict Verdict `json:"verdict"`
	// ClockErrorMs is the most that a crew has been unsure of the director's clock.
	ClockErrorMs float64 `json:"clock_error_ms"`

	Stretches []Stretch `json:"stretches"`
	Costs     []Cost    `json:"costs"`
	Phases    phases    `json:"phases"`
	// FloorSeconds runs from the last sight of an old lease to the floor's rise.
	FloorSeconds float64      `json:"floor_seconds,omitempty"`
	Rekey        *wire.Counts `json:"rekey,omitempty"`
}

// A Stretch is a part of a run with one scene and one fault, or none. Latencies
// run from when a call was due, and include the calls that failed.
type Stretch struct {
	Scene   string  `json:"scene"`
	Fault   string  `json:"fault,omitempty"`
	Seconds float64 `json:"seconds"`

	Reads   int64   `json:"reads"`
	Writes  int64   `json:"writes"`
	Failed  int64   `json:"failed"`
	Failure string  `json:"failure,omitempty"` // an example
	Long    int64   `json:"over_1s"`
	ReadP50 float64 `json:"read_p50_ms"`
	ReadP99 float64 `json:"read_p99_ms"`
	PutP50  float64 `json:"put_p50_ms"`
	PutP99  float64 `json:"put_p99_ms"`
	EchoP50 float64 `json:"echo_p50_ms,omitempty"`
	EchoP99 float64 `json:"echo_p99_ms,omitempty"`
	// Longest is the slowest call. Calls retry, so unless some failed, no owner
	// that was called went unserved for longer.
	Longest float64 `json:"longest_ms"`
	// FailedOn is by load machine, since one that is itself too slow fails calls too.
	FailedOn map[string]int64 `json:"failed_on,omitempty"`
	// SlowestStart runs from a process's start to its first answer.
	SlowestStart float64 `json:"slowest_start_ms,omitempty"`
}

func (s *Stretch) name() string {
	if s.Fault == "" {
		return s.Scene
	}
	return s.Scene + ", " + s.Fault
}

// finishReport gathers what the crews have, also after a failure.
func (d *director) finishReport(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	ended := host.Elapsed()
	_ = d.awaitCrews(ctx, "the tallies", func(p *plan) { p.Stage = reporting }, func(*account) (string, bool) { return "", true })

	r, total := &d.report, d.total()
	r.Loaded, r.Calls, r.Erases, r.ReadBack = total.Loaded, total.Observed, total.Erased, total.ReadBack
	r.ClockErrorMs = total.ClockError.Seconds() * 1000
	r.Verdict.add(&total.Verdict)

	d.mu.Lock()
	defer d.mu.Unlock()
	for i, s := range d.stretches {
		end := ended
		if i+1 < len(d.stretches) {
			end = d.plan.Stretches[i+1]
		}
		t := newTally()
		for _, a := range d.accounts {
			if i < len(a.Tallies) {
				t.merge(a.Tallies[i])
			}
		}
		ms := func(microseconds int64) float64 { return float64(microseconds) / 1000 }
		s.Seconds, s.Reads, s.Writes = (end - d.plan.Stretches[i]).Seconds(), t.reads.TotalCount(), t.writes.TotalCount()
		s.FailedOn = map[string]int64{}
		for crew, count := range t.failed {
			machine, _, _ := net.SplitHostPort(d.plan.Judges[crew])
			s.Failed, s.FailedOn[machine] = s.Failed+count, s.FailedOn[machine]+count
		}
		s.ReadP50, s.ReadP99, s.PutP99 = ms(t.reads.ValueAtQuantile(50)), ms(t.reads.ValueAtQuantile(99)), ms(t.writes.ValueAtQuantile(99))
		s.PutP50, s.EchoP50, s.EchoP99 = ms(t.writes.ValueAtQuantile(50)), ms(t.echoes.ValueAtQuantile(50)), ms(t.echoes.ValueAtQuantile(99))
		s.Longest, s.SlowestStart = ms(max(t.reads.Max(), t.writes.Max())), ms(t.slowestStart.Microseconds())
		s.Long, s.Failure = t.long, t.failure
		r.Stretches = append(r.Stretches, s)
	}
}

// Err says why the run does not show that the promises hold, or is nil.
func (r *Report) Err() error {
	switch v := &r.Verdict; {
	case v.wrong() > 0:
		return fmt.Errorf("%d answers broke a promise", v.wrong())
	case v.Judged < r.Calls:
		return fmt.Errorf("%d of %d calls were not judged", r.Calls-v.Judged, r.Calls)
	}
	return nil
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "%d nodes, %d processes in %d crews, %d owners, %d records loaded\n\n", r.Nodes, r.Config.Processes, r.Config.Crews, r.Config.Owners, r.Loaded)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\tseconds\treads/s\twrites/s\tfailed\tover 1 s\tread p50, p99 ms\techo\tput\tlongest ms\tslowest start ms\t\n")
	for _, s := range r.Stretches {
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%.0f\t%d\t%d\t%.1f, %.1f\t%.1f, %.1f\t%.1f, %.1f\t%.0f\t%.0f\t\n", s.name(), s.Seconds,
			float64(s.Reads)/s.Seconds, float64(s.Writes)/s.Seconds, s.Failed, s.Long,
			s.ReadP50, s.ReadP99, s.EchoP50, s.EchoP99, s.PutP50, s.PutP99, s.Longest, s.SlowestStart)
	}
	table.Flush()
	fmt.Fprint(table, "\ncores used\tnodes\tshards\tleases\tin all\tmedian\tbusiest\tcontrol leader\t\n")
	for _, c := range r.Costs {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.1f\t%.4f\t%.4f\t%.3f\t\n", c.Scene, c.Nodes, c.Shards, c.Leases, c.Total, c.Median, c.Busiest, c.ControlLeader)
	}
	table.Flush()
	fmt.Fprint(table, "\nseconds until done\thalf\t90%\tall\t  the last\n")
	for _, p := range r.Phases {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t  %s\n", p.Name, p.Half, p.Most, p.All, p.Last)
	}
	table.Flush()

	v := &r.Verdict
	if fmt.Fprintln(w); r.FloorSeconds > 0 {
		fmt.Fprintf(w, "The floor rose %.1f s after the last old lease ended. The straggler was refused %d times.\n", r.FloorSeconds, v.Fenced)
	}
	if c := r.Rekey; c != nil {
		fmt.Fprintf(w, "%d rows moved and %d were restored, beside %d erases.\n", c.Moved, c.Restored, r.Erases)
	}
	fmt.Fprintf(w, "%d of %d calls were judged, %d of them late, on clocks good to %.1f ms. %d records were read back.\n",
		v.Judged, r.Calls, v.Late, r.ClockErrorMs, r.ReadBack)
	for _, s := range r.Stretches {
		if s.Failed > 0 {
			fmt.Fprintf(w, "In %q calls failed on %s, such as: %s\n", s.name(), strings.TrimPrefix(fmt.Sprint(s.FailedOn), "map"), s.Failure)
		}
	}
	for i, count := range v.Violations {
		fmt.Fprintf(w, "P%d: %d violations\n", i+1, count)
	}
	for _, wrong := range v.Examples {
		fmt.Fprintf(w, "P%d: %s\n", wrong.Promise, wrong.What)
	}
}
