package access

import "testing"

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
