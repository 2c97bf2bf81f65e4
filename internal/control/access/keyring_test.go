package access

import (
	"testing"
	"time"
)

func TestARefusalForAKeysRateSaysWhenToComeBack(t *testing.T) {
	caller := Caller{key: &key{}}
	caller.key.Rate = 20
	if refusal := caller.Spend(30, 0); refusal != nil {
		t.Fatal(refusal)
	}
	refusal := caller.Spend(1, 0)
	if refusal == nil {
		t.Fatal("a key past its rate was served")
	}
	if caller.Spend(1, refusal.RetryAfter*9/10) == nil || caller.Spend(1, refusal.RetryAfter) != nil {
		t.Errorf("told to come back after %v, which is not when the key is served again", refusal.RetryAfter)
	}
}

func TestARequestThatPausedAfterReadingTheClockIsNotPastItsRate(t *testing.T) {
	caller := Caller{key: &key{}}
	caller.key.Rate = 200_000
	for _, now := range []time.Duration{time.Minute, time.Minute - 5*time.Second} {
		if refusal := caller.Spend(1, now); refusal != nil {
			t.Errorf("at %v: %v", now, refusal)
		}
	}
}
