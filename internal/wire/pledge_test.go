package wire_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

func TestWithoutABoundClaimsAndSupportsKeepTheFormOfVersion6(t *testing.T) {
	claim := codec.Append(nil, &wire.Claim{Group: 3, Term: 4, InTouch: true, Roster: 5, Applied: 6})
	support := codec.Append(nil, &wire.Support{Group: 3, ClaimTerm: 4, Term: 5, Commit: 6, Promised: true, CanLead: true})
	if !bytes.Equal(claim, []byte{3, 4, 1, 5, 6}) || !bytes.Equal(support, []byte{3, 4, 5, 6, 1, 1}) {
		t.Fatalf("a claim is %v, and a support %v", claim, support)
	}
}

func TestEachClaimOfABeatHasItsOwnPledge(t *testing.T) {
	pledge := wire.Pledge{Bound: 166 * time.Millisecond, Grace: time.Second}
	sent := wire.Beat{Claims: []wire.Claim{{Group: 1, Pledge: pledge}, {Group: 2, InTouch: true}}}
	var got wire.Beat
	if err := codec.Decode(codec.Append(nil, &sent), &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Fatalf("got %+v, %v", got, err)
	}
}
