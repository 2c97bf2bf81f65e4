package admit

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestWaitsThatLeapAreAStallAndThoseThatCreepAreNone(t *testing.T) {
	const began = time.Hour
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most) + 1)) }
	for name, c := range map[string]struct {
		wait  func(since time.Duration) time.Duration
		stall bool
	}{
		"a queue that grows":       {func(since time.Duration) time.Duration { return since * 3 / 4 }, false},
		"one served in any order":  {upTo, false},
		"a few long searches":      {func(time.Duration) time.Duration { return time.Duration(random.Int64N(101)/100) * 2 * time.Second }, false},
		"a backlog":                {func(since time.Duration) time.Duration { return max(time.Second-since/2, 0) }, true},
		"a backlog in mixed order": {func(since time.Duration) time.Duration { return upTo(max(time.Second-since/2, 0)) }, true},
	} {
		var s Stalls
		now := began
		for ; now < began+recovery-moment; now += time.Millisecond {
			s.Served(now-c.wait(now-began), now)
		}
		if s.Lately(now) != c.stall {
			t.Errorf("%s counts as a stall: %v", name, !c.stall)
		}
	}
}

func TestWorkThatNamesStallsHasAGraceOnlyAfterOne(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		s, stalls, all := newShop(Config{Limit: 1, Grace: time.Minute}), new(Stalls), new(tally)
		if stalled {
			stalls.Arrived(s.now)
		}
		s.run(2*time.Second, func(step int) {
			s.offer(Work{Class: Write, Owner: ownerNumber(step % 500), Stalls: stalls}, 2*time.Millisecond, all)
		})
		if (all.refused == 0) != stalled || all.served < 900 {
			t.Errorf("after a stall: %v; %+v", stalled, all)
		}
	}
}

func TestOldWorkThatEndsAmidSheddingIsNoStall(t *testing.T) {
	for shedAgo, stall := range map[time.Duration]bool{moment: false, standsFor: true} {
		var s Stalls
		const now = time.Hour
		s.Shed(now - shedAgo)
		for range freedTogether {
			s.Served(now-time.Second, now)
		}
		if s.Lately(now) != stall {
			t.Errorf("%v after a refusal, it counts as a stall: %v", shedAgo, !stall)
		}
	}
}
