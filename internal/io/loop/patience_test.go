package loop

import (
	"testing"
	"time"
)

func TestACallStaysOnlyForAQuickDiskOnACalmLoop(t *testing.T) {
	p, now := newPatience(), time.Duration(0)
	if p.stays() {
		t.Error("it stays for a disk that it has not tried")
	}
	const µs = time.Microsecond
	for _, c := range []struct {
		disk, gap time.Duration
		stays     bool
	}{{500 * µs, 500 * µs, true}, {500 * µs, 50 * µs, false}, {500 * µs, time.Second, true}, {3000 * µs, time.Second, false}} {
		for range 500 {
			now += c.gap
			p.noteTurn(now)
			p.noteDiskTurn(c.disk)
		}
		if p.stays() != c.stays {
			t.Errorf("with reads of %v and a turn each %v, stays is %v", c.disk, c.gap, !c.stays)
		}
	}
}
