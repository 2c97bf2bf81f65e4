package memory

import "testing"

func TestHasWildcardAgreesWithItsExpression(t *testing.T) {
	var try func(text string)
	try = func(text string) {
		if got := HasWildcard(text); got != wildcard.MatchString(text) {
			t.Fatalf("%q: got %v", text, got)
		}
		if len(text) < 6 {
			for _, next := range "*{}$a-é" {
				try(text + string(next))
			}
		}
	}
	try("")
	if HasWildcard(OwnerLabel) || !HasWildcard(OwnerLabel+"/x") || !HasWildcard("{Z_9}") {
		t.Error("only OwnerLabel itself is no pattern")
	}
}
