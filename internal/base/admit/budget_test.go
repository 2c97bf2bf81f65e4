package admit

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

func accountsOf(owner string) []Account {
	return []Account{{Scope: memory.OwnerShare, Name: owner}, {Scope: memory.ServerShare}}
}

// A sender calls a server that serves 100 attempts in each round trip of 10 ms.
type sender struct {
	Budget
	now    time.Duration
	inLine []time.Duration
}

func (s *sender) offer(perTrip int, length time.Duration) (served, refused, held int) {
	accounts := accountsOf("ana")
	for end := s.now + length; s.now < end; s.now += 10 * time.Millisecond {
		sent := 0
		for ; len(s.inLine) > 0 && s.inLine[0] <= s.now; s.inLine = s.inLine[1:] {
			sent++
		}
		for range perTrip {
			if wait, err := s.Take(s.now, time.Minute, accounts...); wait == 0 && err == nil {
				sent++
			} else if held++; err == nil {
				s.inLine = append(s.inLine, s.now+wait)
			}
		}
		for ; sent > 100; sent-- {
			s.Refused(s.now, memory.ServerShare, accounts...)
			refused++
		}
		for range sent {
			s.Served(s.now, accounts...)
			served++
		}
	}
	return served, refused, held
}

func TestABudgetSendsLittleMoreThanIsServedAndRecoversAtOnce(t *testing.T) {
	var s sender
	if _, _, held := s.offer(100, time.Second); held > 0 {
		t.Errorf("%d calls were held back before any refusal", held)
	}
	if served, refused, _ := s.offer(400, 5*time.Second); served < 49_000 || refused > served/8 {
		t.Errorf("of room for 50,000 attempts, %d were served, and %d refused", served, refused)
	}
	if _, _, held := s.offer(50, time.Second); held > 0 {
		t.Errorf("%d calls were held back after the flood", held)
	}
}

func TestABudgetHasAPlaceForEachOf64PatientCallers(t *testing.T) {
	var b Budget
	var due [64]time.Duration
	var placed [64]bool
	attempts, accounts := 0, accountsOf("ana")
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		for i := range due {
			if due[i] > now {
				continue
			}
			if placed[i] {
				b.Refused(now, memory.TenantShare, accounts...)
				attempts++
			}
			wait, err := b.Take(now, time.Minute, accounts...)
			if err != nil {
				t.Fatalf("caller %d at %v: %v", i, now, err)
			}
			due[i], placed[i] = now+wait, true
		}
	}
	if attempts < 500 || attempts > 600 {
		t.Errorf("%d attempts in 10 s; want 50 a second, and the first balance", attempts)
	}
}

func TestARefusalHoldsBackOnlyItsScope(t *testing.T) {
	for scope, shared := range map[memory.Scope]bool{
		"": false, memory.OwnerShare: false, memory.ShardShare: false, memory.TenantShare: true, memory.NodeShare: true, memory.ServerShare: true,
	} {
		var b Budget
		holdsBack := func(now time.Duration, accounts ...Account) (err *memory.Error) {
			for range 200 {
				_, err = b.Take(now, time.Minute, accounts...)
			}
			return err
		}
		b.Refused(0, scope, accountsOf("noisy")...)
		if err := holdsBack(0, accountsOf("noisy")...); err == nil || err.Scope != scope || err.RetryAfter <= 0 {
			t.Errorf("scope %q: the noisy owner got %#v", scope, err)
		}
		if err := holdsBack(0, accountsOf("quiet")...); (err != nil) != shared {
			t.Errorf("scope %q: the quiet owner got %v", scope, err)
		}
		if err := holdsBack(0, Account{Scope: memory.ServerShare, Class: Read}); err != nil {
			t.Errorf("scope %q: another class got %v", scope, err)
		}
		if err := holdsBack(forgetAfter, accountsOf("noisy")...); err != nil {
			t.Errorf("scope %q: a second later, the noisy owner got %v", scope, err)
		}
	}
}

func TestAFloodLeavesNoLongLine(t *testing.T) {
	var s sender
	if s.offer(400, 3*time.Second); len(s.inLine) > 6 {
		t.Errorf("%d calls are in line", len(s.inLine))
	}
}

func TestAKeysRateSlowsAnyNumberOfCallsAndFailsNone(t *testing.T) {
	var b Budget
	b.Refused(0, memory.KeyRate, accountsOf("ana")...)
	for i := range 1000 {
		if wait, err := b.Take(0, 2*time.Second, accountsOf("bo")...); err != nil || i > 100 && wait != longestLine {
			t.Fatalf("call %d waits for %v, and gets %v", i, wait, err)
		}
	}
}
