package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// results are the figures of all runs, in the order in which they were first noted.
type results struct {
	figures  []*figure
	curves   []line
	accounts strings.Builder // of days, with tabs between cells
}

type figure struct {
	name   string
	scored bool // more is better, and Lethe is compared with the best peer
	runs   map[string][]float64
}

func (t *trial) score(name string, value float64) {
	t.note(name, value).scored = true
}

// note also prints the figure at once, so that an interrupted run still shows it.
func (t *trial) note(name string, value float64) *figure {
	t.say("    %s: %s", name, number(value))
	return t.results.add(t.current+": "+name, t.system.name, value)
}

func (r *results) add(name, system string, value float64) *figure {
	at := slices.IndexFunc(r.figures, func(f *figure) bool { return f.name == name })
	if at < 0 {
		at, r.figures = len(r.figures), append(r.figures, &figure{name: name, runs: map[string][]float64{}})
	}
	f := r.figures[at]
	f.runs[system] = append(f.runs[system], value)
	return f
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// bestPeer returns the runs of the peer with the highest median.
func (f *figure) bestPeer(systems []system) (best []float64) {
	for _, s := range systems {
		runs := f.runs[s.name]
		if isPeer := !s.ours && !s.bound && len(runs) > 0; isPeer && (best == nil || median(runs) > median(best)) {
			best = runs
		}
	}
	return best
}

// ratios divides each run of a system by the peer's run beside it. It gives their median, and then each.
func ratios(runs, peer []float64) (text string, ok bool) {
	if len(runs) == 0 || len(runs) != len(peer) {
		return "", false
	}
	each := slices.Clone(runs)
	for i := range each {
		each[i] /= peer[i]
	}
	return fmt.Sprintf("%.2f %.2f", median(each), each), true
}

// print writes each figure's median for each system, and then every run.
func (r *results) print(w io.Writer, systems []system) {
	for _, f := range r.figures {
		fmt.Fprintln(w, f.name)
		table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
		for _, s := range systems {
			var runs []string
			for _, value := range f.runs[s.name] {
				runs = append(runs, number(value))
			}
			if len(runs) > 0 {
				fmt.Fprintf(table, "  %s\t%s\t(%s)", s.name, number(median(f.runs[s.name])), strings.Join(runs, " "))
				if ratio, ok := ratios(f.runs[s.name], f.bestPeer(systems)); ok && f.scored {
					fmt.Fprintf(table, "\t%s of the best peer", ratio)
				}
				fmt.Fprintln(table)
			}
		}
		table.Flush()
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, r.accounts.String())
	table.Flush()
}

// printRatio writes each Lethe's ratio in the first scored figure, with the roofline's beside it.
func (r *results) printRatio(w io.Writer, shape string, systems []system) {
	at := slices.IndexFunc(r.figures, func(f *figure) bool { return f.scored })
	if at < 0 {
		return
	}
	f, beside := r.figures[at], ""
	if ratio, ok := ratios(f.runs["roofline"], f.bestPeer(systems)); ok {
		beside = "; roofline: " + ratio
	}
	for _, s := range systems {
		if ratio, ok := ratios(f.runs[s.name], f.bestPeer(systems)); ok && s.ours {
			fmt.Fprintf(w, "%s: %s / best peer: %s%s\n", shape, s.name, ratio, beside)
		}
	}
}

func number(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'f', 2, 64)
}
