package main

import (
	"bytes"
	"fmt"
	"math"
)

// A line is one run's read latency against load.
type line struct {
	system string
	points []point
}

type point struct{ rate, p99 float64 }

// plot draws every run as a line, in its system's colour. Both axes are logarithmic.
func plot(systems []system, lines []line) []byte {
	const (
		left, right, top, bottom = 60, 620, 20, 380
		fastest, slowest         = 0.5, 200 // ms; points beyond lie on the edge
	)
	lowest, highest := math.Inf(1), 0.0
	for _, l := range lines {
		for _, p := range l.points {
			lowest, highest = min(lowest, p.rate/1.1), max(highest, p.rate*1.1)
		}
	}
	scale := func(value, from, to, start, end float64) float64 {
		return start + (end-start)*math.Log(min(max(value, from), to)/from)/math.Log(to/from)
	}
	x := func(rate float64) float64 { return scale(rate, lowest, highest, left, right) }
	y := func(ms float64) float64 { return scale(ms, fastest, slowest, bottom, top) }

	var svg bytes.Buffer
	draw := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 430" font-family="sans-serif" font-size="12">`)
	draw(`<rect width="760" height="430" fill="white"/>`)
	for power := range 7 {
		for _, digit := range []float64{1, 2, 5} {
			tick := digit * math.Pow10(power)
			if tick >= lowest && tick <= highest {
				draw(`<path d="M%.0f %dV%d" stroke="#ddd"/><text x="%.0[1]f" y="%[4]d" text-anchor="middle">%.0f</text>`, x(tick), top, bottom, bottom+16, tick)
			}
			if tick <= slowest {
				draw(`<path d="M%d %.0fH%d" stroke="#ddd"/><text x="%d" y="%.0f" text-anchor="end">%.0f</text>`, left, y(tick), right, left-6, y(tick)+4, tick)
			}
		}
	}
	draw(`<path d="M%d %.0fH%d" stroke="black" stroke-dasharray="4"/>`, left, y(10), right)
	draw(`<text x="%d" y="%d" text-anchor="middle">turns a second offered</text>`, (left+right)/2, bottom+38)
	draw(`<text transform="translate(18 %d) rotate(-90)" text-anchor="middle">read p99, ms</text>`, (top+bottom)/2)

	colours := []string{"#000000", "#d55e00", "#e69f00", "#cc79a7", "#0072b2", "#56b4e9", "#009e73", "#888888"}
	for i, s := range systems {
		colour := colours[i%len(colours)]
		draw(`<text x="%d" y="%d" fill="%s" font-weight="bold">%s</text>`, right+14, top+12+20*i, colour, s.name)
		for _, l := range lines {
			if l.system != s.name {
				continue
			}
			var path []byte
			for _, p := range l.points {
				path = fmt.Appendf(path, " %.0f,%.0f", x(p.rate), y(p.p99))
			}
			draw(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, path[1:], colour)
		}
	}
	draw(`</svg>`)
	return svg.Bytes()
}
