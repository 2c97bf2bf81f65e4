package host

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// A machine has the kernel's three clocks. Anything may happen between two readings.
type machine struct {
	monotonic, boot, wall time.Duration
	between               func()
	systemCalls           int
}

func (m *machine) run(d time.Duration)     { m.monotonic += d; m.suspend(d) }
func (m *machine) suspend(d time.Duration) { m.boot, m.wall = m.boot+d, m.wall+d }

func newMachine() (*machine, *elapsedTimer) {
	m := &machine{boot: time.Hour, wall: 500_000 * time.Hour}
	m.between = func() { m.run(30) }
	return m, &elapsedTimer{
		goClocks: func() (monotonic, wall time.Duration, ok bool) {
			m.between()
			wall = m.wall
			m.between()
			return m.monotonic, wall, true
		},
		kernelClock: func() time.Duration {
			m.systemCalls++
			m.between()
			return m.boot
		},
	}
}

func TestElapsedFollowsTheKernelThroughSuspendsAndSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, timer := newMachine()
		m.between = func() {
			d := rapid.SampledFrom([]time.Duration{time.Microsecond, time.Millisecond, time.Hour}).Draw(t, "length")
			switch m.run(30); rapid.IntRange(0, 20).Draw(t, "event") {
			case 1:
				m.run(d)
			case 2:
				m.suspend(d)
			case 3:
				m.wall -= 1009 * d / 7 // a step that matches no suspend to the microsecond
			}
		}
		for last := time.Duration(0); m.systemCalls < 20 && m.monotonic < 100*time.Hour; {
			before := m.boot
			got := timer.now()
			if got < before-tolerance || got > m.boot || got < last {
				t.Fatalf("read %s after %s, while the kernel's clock went from %s to %s", got, last, before, m.boot)
			}
			last = got
		}
	})
}

func TestElapsedAsksTheKernelOnlyAfterASuspend(t *testing.T) {
	m, timer := newMachine()
	for want := 1; want <= 3; want++ {
		for range 100 {
			m.run(time.Second)
			if got := timer.now(); m.boot-got > tolerance {
				t.Fatalf("read %s at %s", got, m.boot)
			}
		}
		if m.suspend(time.Minute); m.systemCalls != want {
			t.Fatalf("%d system calls, want %d", m.systemCalls, want)
		}
	}
}

func TestElapsedIsTheKernelsClock(t *testing.T) {
	for range 10_000 {
		if before, got, after := read(elapsedClock), Elapsed(), read(elapsedClock); got < before-tolerance || got > after {
			t.Fatalf("read %s between %s and %s", got, before, after)
		}
	}
}

func BenchmarkElapsed(b *testing.B) {
	for b.Loop() {
		Elapsed()
	}
}
