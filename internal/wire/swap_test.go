package wire_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	plainRoster = wire.Roster{Version: 1, Voters: []wire.NodeID{1, 2, 3}, Learner: 4, JoinedAt: 1}
	newRosters  = []wire.Roster{
		{Version: 1, Voters: []wire.NodeID{1, 2, 3}, Learner: 4, MoreLearners: []wire.NodeID{5}, JoinedAt: 1},
		{Version: 2, Voters: []wire.NodeID{1, 2, 3, 4, 5}, Incoming: []wire.NodeID{4, 5}, Outgoing: []wire.NodeID{3}},
	}
)

func TestAnAnswerKeepsItsWholeRoster(t *testing.T) {
	for _, roster := range append(newRosters, plainRoster) {
		sent, got := wire.Answer{Round: 7, Roster: roster, Steady: true}, wire.Answer{}
		if err := codec.Decode(codec.Append(nil, &sent), &got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v has become %+v: %v", sent, got, err)
		}
	}
}

func TestStoreVersion7ReadsNoChangeOfRosterThatItWouldMisread(t *testing.T) {
	var asInVersion7 struct {
		From, To struct{ Voters []wire.NodeID }
	}
	if err := json.Unmarshal(wire.JSON(wire.RosterChange{From: plainRoster, To: plainRoster}), &asInVersion7); err != nil || len(asInVersion7.To.Voters) != 3 {
		t.Errorf("it reads a plain change as %+v: %v", asInVersion7, err)
	}
	for _, roster := range newRosters {
		for _, change := range []wire.RosterChange{{From: plainRoster, To: roster}, {From: roster, To: plainRoster}} {
			var got wire.RosterChange
			if err := json.Unmarshal(wire.JSON(change), &got); err != nil || !reflect.DeepEqual(got, change) {
				t.Errorf("%+v has become %+v: %v", change, got, err)
			}
			if json.Unmarshal(wire.JSON(change), &asInVersion7) == nil {
				t.Errorf("it reads %s", wire.JSON(change))
			}
		}
	}
}
