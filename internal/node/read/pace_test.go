package read

import "testing"

func TestOnlyASlowReadGivesWayToADiskThatNeedsRoom(t *testing.T) {
	server := NewServer(new(treadmill), nil, 0, 2)
	p := &pace{server: server, lanes: server.lanes[huge], req: new(Request)}
	if p.review(2 * RoomPatience); p.overrun {
		t.Error("a read ends although there is room")
	}
	server.NeedsRoom.Store(true)
	if p.review(RoomPatience / 2); p.overrun {
		t.Error("a quick read ends")
	}
	if p.review(RoomPatience); p.spend(0) || p.refusal != errNoRoom {
		t.Errorf("a slow read goes on, or gets %v", p.refusal)
	}
}
