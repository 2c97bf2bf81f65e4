package clock_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
)

func all(off time.Duration) errors { return errors{1: off, 2: off, 3: off} }

func TestSteps(t *testing.T) {
	const second = time.Second
	type moment struct {
		at      time.Duration
		clocks  errors
		refusal string // or else the present is that of clock 2
	}
	for name, moments := range map[string][]moment{
		"undone":              {{second, all(year), "ahead by 8760h"}, {time.Hour, all(year), "ahead by 8760h"}, {time.Hour + second, all(0), ""}},
		"lasting":             {{second, all(-10 * second), "back by 10s"}, {11 * second, all(-10 * second), "back by 10s"}, {12 * second, all(-10 * second), ""}},
		"small":               {{second, all(3 * second), ""}},
		"just large enough":   {{second, all(3100 * ms), "ahead by 3s"}},
		"in quick parts":      {{100 * ms, all(2 * second), ""}, {200 * ms, all(4 * second), "ahead by 4s"}, {time.Minute, all(4 * second), ""}},
		"in parts that last":  {{second, all(2 * second), ""}, {4 * second, all(4 * second), ""}, {7 * second, all(6 * second), ""}},
		"of a majority":       {{second, errors{1: 0, 2: year, 3: year}, "ahead"}},
		"of one clock":        {{second, errors{1: year, 2: 0, 3: 0}, ""}},
		"followed by another": {{second, all(year), "ahead by 8760h"}, {time.Hour, all(time.Minute), "ahead by 1m"}},
		"repeated":            {{second, all(time.Minute), "ahead"}, {2 * second, all(0), ""}, {time.Hour, all(time.Minute), "ahead"}},
		"by way of discord":   {{second, errors{1: 0, 2: year, 3: -year}, "no majority"}, {time.Hour, all(year), "ahead"}},
		"drift in a pause":    {{24 * time.Hour, all(86 * second), ""}},
	} {
		a := new(clock.Agreement)
		look(a, 0, all(0))
		for _, m := range moments {
			off, agreed := look(a, m.at, m.clocks)
			if agreed != (m.refusal == "") || agreed && off != m.clocks[2] || !strings.Contains(a.Refusal().Message, m.refusal) {
				t.Errorf("%s, after %v: off by %v, agreed %v, refusal %q", name, m.at, off, agreed, a.Refusal().Message)
			}
		}
	}
}

func TestASoleClockStepsNoFurtherThanASoundOne(t *testing.T) {
	for step, believed := range map[time.Duration]bool{2 * clock.MaxError: true, -2 * clock.MaxError: true, 1300 * ms: false, -1300 * ms: false} {
		a := new(clock.Agreement)
		a.Update(1, nil, epoch, 0, 0)
		if a.Update(1, nil, epoch.Add(time.Second+step), time.Second, time.Second); (a.Present(time.Second) != 0) != believed {
			t.Errorf("after a step of %v the present is %v", step, a.Present(time.Second))
		}
		if a.Update(1, nil, epoch.Add(3*time.Second+step), 3*time.Second, 3*time.Second); a.Present(3*time.Second) != epoch.Add(3*time.Second+step) {
			t.Errorf("a step of %v is not taken after 2 s", step)
		}
	}
}

// Clock 2 is a little wild while the others are far ahead. Then all are set right, and node 1 sees its own first.
func TestNoSampleOutlastsTheUndoingOfAStep(t *testing.T) {
	for name, begin := range map[string]func(*clock.Agreement){
		"at a start":    func(a *clock.Agreement) { a.NoteReached(epoch, 0) },
		"while it runs": func(a *clock.Agreement) { look(a, 0, all(0)) },
	} {
		a := new(clock.Agreement)
		begin(a)
		look(a, time.Second, errors{1: year, 2: 1400 * ms, 3: year})
		if off, agreed := look(a, 1100*ms, errors{1: 500 * ms}); agreed {
			t.Errorf("%s: the old samples give a present that is off by %v", name, off)
		}
		a.Observe(2, epoch.Add(1090*ms+1400*ms), 1080*ms, 1110*ms)
		if off, agreed := look(a, 1120*ms, errors{1: 500 * ms}); agreed {
			t.Errorf("%s: a reply that was on its way gives a present that is off by %v", name, off)
		}
		if off, agreed := look(a, 1200*ms, errors{1: 500 * ms, 2: 0, 3: 100 * ms}); !agreed || off != 100*ms {
			t.Errorf("%s: with new samples it is off by %v, and agreed %v", name, off, agreed)
		}
	}
}
