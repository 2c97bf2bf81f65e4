package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestATouchLiftsNoCollisionPastTheCheck(t *testing.T) {
	const colliding = "chats/trip/messages/1"
	line := put(colliding, "1", forever)
	line.Line = new(wire.Line)
	for _, lift := range []wire.Op{touch(colliding), line} {
		for _, floor := range []memory.Version{memory.PlainVersion, memory.StoreVersion} {
			b := newBenchAt(t, floor)
			b.ok("ana", sayIn("chats/trip", colliding, forever), put("chats/trip/messages/2", "1", forever))
			b.fill("ana", "chats/other/messages", 20, forever)
			b.begin(migrationOf("chats/{t}/messages>talks/{t}/messages"), wire.Check)
			b.apply(b.tick(), b.nextOfMigration(10))

			if err := b.screened("ana", lift); err == nil || err.Code != memory.Conflict {
				t.Errorf("at floor %d, the colliding record's %v gets %v", floor, lift.Kind, err)
			}
			if err := b.screened("ana", touch("chats/trip/messages/2")); err != nil {
				t.Errorf("at floor %d, another record's touch gets %v", floor, err)
			}
			if b.finish(); b.state.Report().Migration.Collisions != 1 {
				t.Errorf("at floor %d, the check finds %+v", floor, b.state.Report().Migration)
			}
			if err := b.screened("ana", touch(colliding)); err != nil {
				t.Errorf("at floor %d, a touch after the check gets %v", floor, err)
			}
		}
	}
}
