package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A shop is a gate before a server, in steps of a millisecond.
type shop struct {
	*Gate
	now     time.Duration
	stalled bool
	inside  []visit
}

type visit struct {
	Ticket
	until time.Duration
}

// A tally is what became of some work.
type tally struct {
	served, refused int
	longest         time.Duration
	last            Refusal
}

func newShop(config Config) *shop {
	s := &shop{now: time.Hour}
	config.Now = func() time.Duration { return s.now }
	s.Gate = NewGate(config)
	return s
}

func (s *shop) offer(w Work, takes time.Duration, t *tally) {
	sent := s.now
	then := func(ticket Ticket, refusal *Refusal) {
		if refusal != nil {
			t.refused, t.last = t.refused+1, *refusal
			return
		}
		t.served, t.longest = t.served+1, max(t.longest, s.now-sent)
		s.inside = append(s.inside, visit{ticket, s.now + takes})
	}
	if ticket, ok := s.TryEnter(w); ok {
		then(ticket, nil)
	} else {
		s.Wait(w, then)
	}
}

func (s *shop) run(span time.Duration, each func(step int)) {
	for step := range int(span / time.Millisecond) {
		s.now += time.Millisecond
		inside := s.inside
		s.inside = nil
		for _, v := range inside {
			if s.stalled || v.until > s.now {
				s.inside = append(s.inside, v)
			} else {
				v.Leave()
			}
		}
		if s.Expire(); each != nil {
			each(step)
		}
	}
}

func ownerNumber(n int) memory.Hash { return memory.Hash{byte(n), byte(n >> 8)} }

// reads offers so many in each step to a shop of 40, which serves 10.
func (s *shop) reads(count int, t *tally) func(int) {
	return func(step int) {
		for i := range count {
			s.offer(Work{Class: Read, Tenant: "busy", Owner: ownerNumber((step*count + i) % 500), Deadline: s.now + 5*time.Second}, 4*time.Millisecond, t)
		}
	}
}

func TestAnIdleGateNeitherAllocatesNorReadsTheClock(t *testing.T) {
	g := NewGate(Config{Limit: 64, Target: time.Millisecond}) // a nil clock panics
	if allocations := testing.AllocsPerRun(100, func() {
		ticket, ok := g.TryEnter(Work{Class: Read, Tenant: "a", Cost: 16})
		if !ok || g.Held() != 16 {
			t.Fatalf("entered: %v, with %d held", ok, g.Held())
		}
		g.Observe(0)
		ticket.Leave()
		ticket.Leave()
	}); allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestABacklogThatShrinksIsNotShed(t *testing.T) {
	for name, disturb := range map[string]func(*shop, *tally){
		"a burst": func(s *shop, all *tally) { s.run(10*time.Millisecond, s.reads(1000, all)) },
		"a stall": func(s *shop, all *tally) {
			s.stalled = true
			s.run(1500*time.Millisecond, s.reads(7, all))
			s.stalled = false
		},
	} {
		s, all := newShop(Config{Limit: 40}), new(tally)
		s.run(time.Second, s.reads(7, all))
		disturb(s, all)
		s.run(5*time.Second, s.reads(7, all))
		if all.refused > 0 || all.longest < 2*burstWait || s.Crowded() {
			t.Errorf("%s: %+v, and still crowded: %v", name, all, s.Crowded())
		}
	}
}

// A collection of garbage is such a hiccup.
func TestHiccupsAtHalfLoadDoNotKeepAFloodsSheddingAlive(t *testing.T) {
	s := newShop(Config{Limit: 40, Brisk: true})
	var flood, ebb, after tally
	halfLoad := func(all *tally) func(int) {
		return func(step int) {
			s.stalled = step%500 >= 420
			s.reads(5, all)(step)
		}
	}
	s.run(3*time.Second, s.reads(20, &flood))
	s.run(time.Second, halfLoad(&ebb))
	s.run(5*time.Second, halfLoad(&after))
	if flood.refused == 0 || after.refused > 0 {
		t.Errorf("%d calls of the flood were refused, and %d over a second after it", flood.refused, after.refused)
	}
}

func TestManyNoisyOwnersLeaveAQuietOneAPlaceInTheQueue(t *testing.T) {
	s := newShop(Config{Limit: 1, MaxWaiting: 1000})
	var noisy, quiet tally
	for i := range 2000 {
		s.offer(Work{Class: Write, Owner: ownerNumber(1 + i%30)}, time.Hour, &noisy)
	}
	if s.offer(Work{Class: Write}, time.Hour, &quiet); noisy.refused == 0 || quiet.refused > 0 {
		t.Errorf("the noisy owners have %+v, and the quiet one %+v", noisy, quiet)
	}
}

func TestAFloodIsShedAndNobodyElse(t *testing.T) {
	s := newShop(Config{Limit: 40})
	var flood, quiet tally
	s.run(time.Second, s.reads(20, new(tally)))
	s.run(2*time.Second, func(step int) {
		s.reads(20, &flood)(step)
		if step%10 == 0 {
			s.offer(Work{Class: Read, Tenant: "quiet"}, 4*time.Millisecond, &quiet)
			s.offer(Work{Class: Control, Tenant: "busy"}, 4*time.Millisecond, &quiet)
		}
	})
	if flood.served < 18_000 || flood.longest > 2*standingWait || flood.last != (Refusal{memory.TenantShare, leastRetryAfter, false}) {
		t.Errorf("the flood: %+v", flood)
	}
	if quiet.refused > 0 || quiet.longest > 4*time.Millisecond {
		t.Errorf("the others: %+v", quiet)
	}
	var after tally
	s.run(200*time.Millisecond, s.reads(5, new(tally)))
	if s.run(time.Second, s.reads(5, &after)); after.served != 5000 || after.longest > 0 {
		t.Errorf("afterwards: %+v", after)
	}
}

func TestAGraceSparesPatientWorkAndKeepsNewWorkPrompt(t *testing.T) {
	s := newShop(Config{Limit: 40, Grace: 2 * time.Second})
	var patient, fresh, impatient tally
	s.run(1500*time.Millisecond, s.reads(14, &patient))
	s.run(time.Second, func(step int) {
		s.reads(14, &patient)(step)
		if step%10 == 0 {
			s.offer(Work{Class: Read, Tenant: "busy", Owner: ownerNumber(1000 + step)}, 4*time.Millisecond, &fresh)
			s.offer(Work{Class: Read, Tenant: "busy", Owner: ownerNumber(step % 500), Deadline: s.now + standsFor}, 4*time.Millisecond, &impatient)
		}
	})
	if patient.refused > 0 || impatient.refused < 50 || fresh.served < 90 || fresh.longest > burstWait/4 {
		t.Errorf("patient: %+v; fresh: %+v; impatient: %+v", patient, fresh, impatient)
	}
	if s.run(1500*time.Millisecond, s.reads(11, &patient)); patient.refused == 0 || patient.last.Late {
		t.Errorf("after the grace: %+v", patient)
	}
}

func TestAGraceFollowsOnlyAStall(t *testing.T) {
	for name, stall := range map[string]func(*shop){
		"":        func(s *shop) { s.config.Stalls.Served(s.now-time.Second, s.now) },
		"a pause": func(s *shop) { s.run(time.Second, nil) },
		"a hold-up": func(s *shop) {
			for range 100 {
				s.config.Stalls.Served(s.now-time.Second, s.now)
			}
		},
	} {
		s, all := newShop(Config{Limit: 40, Grace: 2 * time.Second, Stalls: new(Stalls)}), new(tally)
		send := func(span time.Duration, count int) {
			s.run(span, func(step int) {
				s.config.Stalls.Arrived(s.now)
				s.config.Stalls.Served(s.now-standingWait, s.now)
				s.reads(count, all)(step)
			})
		}
		send(recovery, 1)
		stall(s)
		if send(2*time.Second, 14); (all.refused > 0) != (name == "") {
			t.Errorf("after %q: %+v", name, all)
		}
	}
}

func TestAQueueThatOnlyWaversStands(t *testing.T) {
	s, all := newShop(Config{Limit: 40}), new(tally)
	s.run(10*time.Millisecond, s.reads(1000, all))
	for range 4 {
		s.run(trendSpan, func(step int) { s.reads(10+step%10/9, all)(step) })
		s.run(trendSpan, func(step int) { s.reads(10-step%10/9, all)(step) })
	}
	if all.refused == 0 {
		t.Errorf("%+v", all)
	}
}

func TestAFloodIsRememberedThroughALull(t *testing.T) {
	s, after := newShop(Config{Limit: 40}), new(tally)
	s.run(time.Second, s.reads(20, new(tally)))
	s.run(100*time.Millisecond, nil)
	s.run(time.Second, s.reads(20, after))
	if after.served < 9000 || after.longest > 2*standingWait {
		t.Errorf("after a lull: %+v", after)
	}
	s.run(2*standsFor, nil)
	burst := new(tally)
	s.run(time.Millisecond, s.reads(5000, burst))
	if s.run(time.Second, nil); burst.refused > 0 || len(s.parties) > 0 {
		t.Errorf("a later burst: %+v, and %d parties are left", burst, len(s.parties))
	}
}

func TestANoisyOwnerIsShedAlone(t *testing.T) {
	s := newShop(Config{Limit: 40})
	var noisy, others tally
	s.run(3*time.Second, func(step int) {
		for range 15 {
			s.offer(Work{Class: Read, Tenant: "busy", Owner: ownerNumber(999)}, 4*time.Millisecond, &noisy)
		}
		s.reads(3, &others)(step)
	})
	if noisy.last.Scope != memory.OwnerShare || others.refused > 0 || others.longest > 4*time.Millisecond {
		t.Errorf("the noisy owner: %+v; the others: %+v", noisy, others)
	}
}

func TestClassesShareByWeight(t *testing.T) {
	for _, limit := range []int64{1, 3, 34} {
		s := newShop(Config{Limit: limit})
		var got [Classes]tally
		for range 3000 {
			for class := range Classes {
				s.offer(Work{Class: class}, time.Millisecond, &got[class])
			}
		}
		s.run(time.Duration(3400/limit)*time.Millisecond, nil)
		for class, weight := range weights {
			if served := int64(got[class].served); served < 140*weight || served > 280*weight {
				t.Errorf("in a gate for %d, %s had %d turns of 3,400", limit, Class(class), served)
			}
		}
	}
}

func TestSlowWorkPaysForItself(t *testing.T) {
	s := newShop(Config{Limit: 100})
	var slow, quick tally
	for range 5000 {
		s.offer(Work{Class: Control, Tenant: "slow"}, 20*time.Millisecond, &slow)
		s.offer(Work{Class: Control, Tenant: "quick"}, 2*time.Millisecond, &quick)
	}
	if s.run(150*time.Millisecond, nil); quick.served < 7*slow.served || slow.served < 300 {
		t.Errorf("%d slow and %d quick were served", slow.served, quick.served)
	}
}

func TestLargeWorkEntersBesideEndlessSmallWork(t *testing.T) {
	s := newShop(Config{Limit: 40})
	var large tally
	s.run(100*time.Millisecond, s.reads(11, new(tally)))
	s.offer(Work{Class: Bulk, Cost: 50}, time.Millisecond, &large)
	if s.run(100*time.Millisecond, s.reads(11, new(tally))); large.served != 1 {
		t.Errorf("%+v", large)
	}
}

func TestLargeWorkWaitsOnlyUntilItHasEarnedItsCost(t *testing.T) {
	const limit, small = 256 << 10, 8 << 10
	for _, cost := range []int64{small, limit, 1800 << 10, 13000 << 10} {
		s := newShop(Config{Limit: limit})
		var erases tally
		for range 6000 {
			s.offer(Work{Class: Control, Cost: small}, time.Millisecond, &erases)
		}
		before, passedOver := erases.served, -1
		s.Wait(Work{Class: Write, Cost: cost}, func(_ Ticket, refusal *Refusal) {
			if refusal == nil {
				passedOver = erases.served - before
			}
		})
		// Weights of 4 and 8 credit it with a third of what the erases are given.
		if s.run(time.Second, nil); passedOver < 0 || int64(passedOver)*small > 3*cost {
			t.Errorf("a write of %d KiB waited for %d erases", cost>>10, passedOver)
		}
	}
}

// Each commit lets all leave, one by one, and their callers come back at once.
func TestALargeWriteKeepsItsTurnBesideAFloodOfErases(t *testing.T) {
	const callers = 64
	g := newShop(Config{Limit: 256})
	var inside []Ticket
	erases, entered := 0, false
	erase := func() {
		g.Wait(Work{Class: Control, Owner: ownerNumber(erases), Cost: 4}, func(ticket Ticket, _ *Refusal) { inside, erases = append(inside, ticket), erases+1 })
	}
	for range callers {
		erase()
	}
	erases = 0
	g.Wait(Work{Class: Write, Cost: 250}, func(Ticket, *Refusal) { entered = true })
	commits := 0
	for ; !entered; commits++ {
		leaving := inside
		inside = nil
		for _, ticket := range leaving {
			ticket.Leave()
			erase()
		}
	}
	if commits > 2 || erases > callers { // one to earn its turn, and one to make room
		t.Errorf("it has waited for %d commits and %d erases", commits, erases)
	}
}

func TestSharesKeepRoomBesideWorkThatStays(t *testing.T) {
	s := newShop(Config{Limit: 100, OwnerShare: 0.1, TenantShare: 0.3, BulkShare: 0.5, MaxWaiting: 900})
	for _, c := range []struct {
		tenant         wire.KeyID
		owners, served int
		scope          memory.Scope
	}{{"a", 1, 10, memory.OwnerShare}, {"a", 100, 20, memory.TenantShare}, {"b", 100, 20, memory.ServerShare}} {
		var got tally
		for i := range 1000 {
			s.offer(Work{Class: Bulk, Tenant: c.tenant, Owner: ownerNumber(i % c.owners)}, time.Hour, &got)
		}
		if got.served != c.served || got.last.Scope != c.scope {
			t.Errorf("%+v: %+v", c, got)
		}
	}
	if _, ok := s.TryEnter(Work{Class: Read, Tenant: "a", Cost: 50}); !ok {
		t.Error("the other half is not free")
	}
}

func TestImpatientWorkJoinsNoLongQueueOfItsTenant(t *testing.T) {
	s := newShop(Config{Limit: 1, MaxImpatient: 10})
	var impatient, others tally
	for range 20 {
		s.offer(Work{Class: Read, Impatient: true}, 0, &impatient)
	}
	for _, w := range []Work{{Class: Read}, {Class: Read, Tenant: "b", Impatient: true}, {Class: Read, Owner: ownerNumber(1), Impatient: true}} {
		s.offer(w, 0, &others)
	}
	if s.run(time.Second, nil); impatient.served != 11 || impatient.refused != 9 || others.served != 3 {
		t.Errorf("impatient: %+v; others: %+v", impatient, others)
	}
}

func TestAWaitEndsAtItsDeadline(t *testing.T) {
	s, got := newShop(Config{Limit: 1}), new(tally)
	s.SetLimit(0)
	s.offer(Work{Deadline: s.now + time.Second}, 0, got)
	s.offer(Work{}, 0, got)
	if s.run(999*time.Millisecond, nil); *got != (tally{}) || s.Expire() != s.now+time.Millisecond {
		t.Fatalf("before: %+v", got)
	}
	s.run(time.Millisecond, nil)
	if s.SetLimit(1); got.refused != 1 || !got.last.Late || got.served != 1 {
		t.Errorf("after: %+v", got)
	}
	want := ClassStats{Waited: 2, Refused: 1, WaitTime: 2 * time.Second, Waits: [7]uint64{5: 2}}
	if stats := s.Stats().Classes[Control]; stats != want {
		t.Errorf("%+v", stats)
	}
}

func TestTheLimitFollowsTheQueueBehindTheGate(t *testing.T) {
	s := newShop(Config{Limit: 4096, Least: 4, Target: 5 * time.Millisecond})
	queued := func() time.Duration { return time.Duration(s.Held()) * time.Millisecond / 10 }
	s.run(2*time.Second, func(step int) {
		s.reads(30, new(tally))(step)
		s.Observe(queued())
	})
	if limit := s.Limit(); limit < 40 || limit > 65 {
		t.Errorf("the limit is %d, where 50 make the target", limit)
	}
	s.run(2*time.Second, func(step int) { s.Observe(time.Duration(step%20) * time.Millisecond) })
	if s.Limit() != 4096 {
		t.Errorf("bursts keep the limit at %d", s.Limit())
	}
}

func randomWork(random *rand.Rand, now time.Duration) Work {
	w := Work{Class(random.IntN(4)), wire.KeyID(fmt.Sprint(random.IntN(2))), ownerNumber(random.IntN(5)), 1 + random.Int64N(1<<random.IntN(6)), 0, false, nil, random.Int64N(2) * 20, 0}
	if random.IntN(2) == 0 {
		w.Deadline = now + time.Duration(random.IntN(900))*time.Millisecond
	}
	return w
}

// randomHistory checks a gate after each random step, and returns all that it decided.
func randomHistory(t *testing.T, seed uint64) (history []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	share := func() float64 { return float64(random.IntN(4)) / 4 }
	s := newShop(Config{Limit: 1 + random.Int64N(60), OwnerShare: share(), TenantShare: share(), BulkShare: share(), MaxWaiting: 1 + random.IntN(200)})
	var tickets []Ticket
	var waiters []*Waiter
	held, open := int64(0), 0
	enter := func(ticket Ticket) {
		if held += ticket.Cost(); held > s.Limit() && held > ticket.Cost() {
			t.Fatalf("seed %d: %d are held of %d", seed, held, s.Limit())
		}
		tickets = append(tickets, ticket)
	}
	leave := func() {
		i := random.IntN(len(tickets))
		ticket, keep := tickets[i], random.Int64N(tickets[i].Cost())/2
		tickets, held = slices.Delete(tickets, i, i+1), held-ticket.Cost()+keep
		if ticket.Keep(keep); keep > 0 {
			tickets = append(tickets, ticket)
		}
	}
	for step := range 1500 {
		s.now += time.Duration(random.IntN(8)) * time.Millisecond
		w := randomWork(random, s.now)
		switch action := random.IntN(20); {
		case action < 9 && len(tickets) > 0:
			leave()
		case action == 9 && len(waiters) > 0:
			if s.Cancel(waiters[random.IntN(len(waiters))]) {
				open--
			}
		default:
			if ticket, ok := s.TryEnter(w); ok {
				enter(ticket)
				break
			}
			open++
			waiters = append(waiters, s.Wait(w, func(ticket Ticket, refusal *Refusal) {
				open, history = open-1, append(history, fmt.Sprint(step, s.now, refusal))
				if refusal == nil {
					if enter(ticket); w.Deadline != 0 && s.now >= w.Deadline {
						t.Fatalf("seed %d: late work entered", seed)
					}
				}
			}))
		}
		if s.Held() != held || s.root.waiting != open || open > s.config.MaxWaiting || s.Crowded() != (open > 0) || held == 0 && open > 0 {
			t.Fatalf("seed %d, step %d: %d held and %d waiting, but %+v", seed, step, held, open, s.Stats())
		}
	}
	for len(tickets) > 0 {
		leave()
	}
	if open != 0 || s.state.Load() != 0 || len(s.parties)+len(s.deadlines) != 0 || s.root.readyWeight != 0 {
		t.Fatalf("seed %d: %d waiters and %d parties are left", seed, open, len(s.parties))
	}
	return history
}

func TestRandomHistoriesKeepTheBoundsAndRepeat(t *testing.T) {
	for seed := range uint64(100) {
		if first := randomHistory(t, seed); len(first) == 0 || !slices.Equal(first, randomHistory(t, seed)) {
			t.Fatalf("seed %d is empty, or went another way the second time", seed)
		}
	}
}

func TestNoTurnIsLostAmongGoroutines(t *testing.T) {
	g := NewGate(Config{Limit: 8, Now: func() time.Duration { return 1 }})
	var inside atomic.Int64
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			w, turn := Work{Class: Class(caller % 4), Owner: ownerNumber(caller % 3), Cost: int64(1 + caller%5)}, make(chan Ticket, 1)
			for range 2000 {
				ticket, ok := g.TryEnter(w)
				if !ok {
					g.Wait(w, func(ticket Ticket, _ *Refusal) { turn <- ticket })
					ticket = <-turn
				}
				if all := inside.Add(w.Cost); all > 8 {
					t.Errorf("%d are inside", all)
				}
				inside.Add(-w.Cost)
				ticket.Leave()
			}
		})
	}
	if callers.Wait(); g.state.Load() != 0 {
		t.Errorf("%+v", g.Stats())
	}
}

func BenchmarkGate(b *testing.B) {
	for name, cost := range map[string]int64{"idle": 1, "busy": 50} {
		b.Run(name, func(b *testing.B) {
			g := NewGate(Config{Limit: 100})
			for b.Loop() {
				ticket, _ := g.TryEnter(Work{Class: Read, Tenant: "a", Cost: cost})
				ticket.Leave()
			}
		})
	}
}
