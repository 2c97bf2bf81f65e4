package transport

import "testing"

func TestLoneCallsThatOverlapSeldomYield(t *testing.T) {
	var company Company
	const rounds = 10
	yields := 0
	for range rounds * (ignoredOverlaps + 1) {
		if company.Likely(false) {
			t.Fatal("a call with none beside it yields")
		}
		if company.Likely(true) {
			yields++
			company.Note(false)
		}
	}
	if yields != rounds {
		t.Fatalf("%d calls yielded, want %d", yields, rounds)
	}
}

func TestCallsThatComeTogetherAreFoundAfterLoneOnes(t *testing.T) {
	for size := 3; size <= ignoredOverlaps; size++ {
		var company Company
		company.Note(false)
		for range ignoredOverlaps + 1 {
			for call := range size {
				if company.Likely(call > 0) {
					company.Note(call < size-1)
					break // the rest have joined it
				}
			}
		}
		if !company.Likely(false) {
			t.Errorf("the first of %d calls does not wait for the others", size)
		}
	}
}
