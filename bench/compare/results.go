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
	figures []*figure
	curves  []line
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

// ratio is the median, over the runs, of the last Lethe's figure divided by that of the best peer beside it.
func (f *figure) ratio(systems []system) (ratio float64, ok bool) {
	var ours, best, ratios []float64
	for _, s := range systems {
		switch runs := f.runs[s.name]; {
		case len(runs) == 0 || s.kind == "null":
		case s.ours:
			ours = runs
		case best == nil || median(runs) > median(best):
			best = runs
		}
	}
	if !f.scored || len(ours) == 0 || len(ours) != len(best) {
		return 0, false
	}
	for run := range ours {
		ratios = append(ratios, ours[run]/best[run])
	}
	return median(ratios), true
}

// print writes each figure's median for each system, and then every run.
func (r *results) print(w io.Writer, systems []system) {
	for _, f := range r.figures {
		fmt.Fprint(w, f.name)
		if ratio, ok := f.ratio(systems); ok {
			fmt.Fprintf(w, " (%.2f of the best peer)", ratio)
		}
		fmt.Fprintln(w)
		table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
		for _, s := range systems {
			var runs []string
			for _, value := range f.runs[s.name] {
				runs = append(runs, number(value))
			}
			if len(runs) > 0 {
				fmt.Fprintf(table, "  %s\t%s\t(%s)\n", s.name, number(median(f.runs[s.name])), strings.Join(runs, " "))
			}
		}
		table.Flush()
	}
}

// printRatio writes the ratio of the first scored figure.
func (r *results) printRatio(w io.Writer, shape string, systems []system) {
	if at := slices.IndexFunc(r.figures, func(f *figure) bool { return f.scored }); at >= 0 {
		if ratio, ok := r.figures[at].ratio(systems); ok {
			fmt.Fprintf(w, "%s: lethe / best peer: %.2f\n", shape, ratio)
		}
	}
}

func number(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'f', 2, 64)
}
