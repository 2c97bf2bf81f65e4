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
