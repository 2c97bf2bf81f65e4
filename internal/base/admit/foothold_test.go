package admit_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

const (
	tick       = 100 * time.Millisecond
	slightWait = 300 * time.Microsecond // for a core, as on any virtual machine
)

func TestARekeyWithoutLeisureKeepsWhatCallsCanBear(t *testing.T) {
	for name, c := range map[string]struct {
		signs admit.Signs
		share float64
		rests bool
	}{
		"calls only notice it":        {admit.Signs{Requests: 100, Delayed: 3, CoreWait: slightWait}, 3.0 / 8, false},
		"some are delayed":            {admit.Signs{Requests: 100, Delayed: 15}, 1.0 / 8, false},
		"many are":                    {admit.Signs{Requests: 100, Delayed: 30}, 1.0 / 64, true},
		"all of very few are":         {admit.Signs{Requests: 1, Delayed: 1}, 3.0 / 8, false},
		"a leader is starved":         {admit.Signs{Requests: 100, CoreWait: 3 * time.Millisecond}, 1.0 / 64, true},
		"a follower is":               {admit.Signs{Followed: 10, CoreWait: 3 * time.Millisecond}, 1.0 / 64, true},
		"it is at the re-key's end":   {admit.Signs{Followed: 10, CoreWait: 3 * time.Millisecond, RekeyEnding: true}, 1.0 / 8, false},
		"many are delayed at its end": {admit.Signs{Requests: 100, Delayed: 30, RekeyEnding: true}, 1.0 / 64, true},
		"a node that nobody wants is": {admit.Signs{CoreWait: 3 * time.Millisecond}, 1, false},
	} {
		c.signs.Rekeying = true
		p, now := admit.NewPacer(), time.Duration(0)
		for ; now < 5*time.Second; now += tick {
			p.Observe(c.signs, now)
		}
		share, rest := p.Share(admit.Rekey, admit.Unhurried, now), p.RestAfterWriteBack(time.Millisecond)
		if share != c.share || (rest > 0) != c.rests {
			t.Errorf("%s: it has %v, not %v, and its write-back rests for %v", name, share, c.share, rest)
		}
		if checkRest := p.Worked(admit.Rekey, admit.Unhurried, now-time.Millisecond, now) - now; checkRest > 7*time.Millisecond {
			t.Errorf("%s: its check rests for %v after a millisecond", name, checkRest)
		}
	}
}

func TestARekeyGivesWayAtOnceAndComesBackSlowly(t *testing.T) {
	p, now := admit.NewPacer(), time.Duration(0)
	after := func(d time.Duration, delayed uint64) float64 {
		for end := now + d; now < end; now += tick {
			p.Observe(admit.Signs{Rekeying: true, Requests: 100, Delayed: delayed, CoreWait: slightWait}, now)
		}
		return p.Share(admit.Rekey, admit.Unhurried, now)
	}
	after(5*time.Second, 0)
	if share := after(tick, 100); share != 1.0/8 {
		t.Errorf("after one hiccup it has %v", share)
	}
	if share := after(7*tick, 100); share != 1.0/64 {
		t.Errorf("after under a second of distress it has %v", share)
	}
	if share := after(3*time.Second, 0); share > 1.0/16 {
		t.Errorf("three seconds later it has %v", share)
	}
	if share := after(8*time.Second, 0); share != 3.0/8 {
		t.Errorf("in the end it has %v", share)
	}
}

func TestARekeyKeepsAnEighthOfABusyNode(t *testing.T) {
	if openbug.Reproduces(t, "a re-key's share is") {
		return
	}
	p, now := admit.NewPacer(), time.Duration(0)
	for ; now < 5*time.Second; now += tick {
		p.Observe(admit.Signs{Rekeying: true, Requests: 100, Delayed: 100, CoreWait: slightWait}, now)
	}
	if share := p.Share(admit.Rekey, admit.Unhurried, now); share < 1.0/8 {
		t.Errorf("a re-key's share is %v", share)
	}
}
