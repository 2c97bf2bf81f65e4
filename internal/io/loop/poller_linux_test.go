package loop

import (
	"testing"
	"time"
)

func TestAPollerIsInGosPollerOnlyWhileItIsIdle(t *testing.T) {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	p.mayHold = true
	var now time.Duration
	for _, gap := range []time.Duration{time.Second, time.Millisecond, 50 * time.Millisecond, time.Microsecond} {
		for range 200 {
			now += gap
			p.rouse()
			p.sleep(now)
		}
		if parks := p.file != nil; parks != (gap > busyGap) {
			t.Errorf("with an event every %v, that it parks is %v", gap, parks)
		}
	}
}
