package backup_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// ship sends the notes that follow one of a shard's journal.
func ship(t *testing.T, b backup.Bucket, after backup.Position, adoptions uint64, notes ...backup.Note) *backup.Watch {
	last := backup.Position{Shard: after.Shard, Note: after.Note + uint64(len(notes))}
	s := backup.Shipment{Watch: backup.Watch{Adoptions: adoptions}, Notes: []json.RawMessage{}}
	s.Journal = backup.Journal{Stream: wire.Stream{ID: lostStream}, Last: last, Shipped: after.Note}
	for _, note := range notes {
		s.Notes = append(s.Notes, wire.JSON(note))
	}
	must(t, s.Ship(b))
	s.Shipped = last.Note
	return &s.Watch
}

func TestEachJournalMustGoOnAtAnAdoptedCopyUnlessItBeginsThere(t *testing.T) {
	b := ownedTarget(t)
	read := func(want error) {
		t.Helper()
		if err := backup.ReadFamily(b, lostStream, 1); !errors.Is(err, want) {
			t.Fatalf("the evidence gives %v, want %v", err, want)
		}
	}
	ship(t, b, backup.Position{Shard: 1}, 0, backup.Note{Era: &backup.Era{Child: 2}})
	read(nil)
	_, err := backup.Run(b, &wire.Task{Kind: wire.AdoptTask, Stream: lostStream, Adoption: 1}, 1, 1)
	must(t, err)
	read(backup.ErrGap)
	ship(t, b, backup.Position{Shard: 1, Note: 1}, 1, backup.Note{}) // a shipment may end before the adoption's era
	read(backup.ErrGap)
	ship(t, b, backup.Position{Shard: 2}, 1, backup.Note{})
	read(nil)
	ship(t, b, backup.Position{Shard: 1, Note: 2}, 1, backup.Note{Era: &backup.Era{Child: 3}})
	read(nil)
}

func TestTheOperatorsFlagForAParentDoesNotSpeakForItsChild(t *testing.T) {
	b := ownedTarget(t)
	ship(t, b, backup.Position{Shard: 1}, 0, backup.Note{Era: &backup.Era{Child: 2}})
	ship(t, b, backup.Position{Shard: 2}, 0, backup.Note{Era: &backup.Era{}})
	_, err := backup.Run(b, &wire.Task{Kind: wire.AdoptTask, Stream: lostStream, Adoption: 1}, 1, 1)
	must(t, err)
	must(t, b.Put(adoptedFlag(1), []byte{}))
	if err := backup.ReadFamily(b, lostStream, 1); !errors.Is(err, backup.ErrGap) {
		t.Fatalf("the evidence gives %v", err)
	}
	must(t, b.Put(adoptedFlag(2), []byte{}))
	must(t, backup.ReadFamily(b, lostStream, 1))
}

// The first release of store version 7 leaves a child's flag only after the child's first shipment.
func TestAChildThatAnOlderLeaderHasJustSplitOffShowsNoGap(t *testing.T) {
	if openbug.Reproduces(t, "shard 2 has sent nothing here") {
		return
	}
	b := ownedTarget(t)
	_, err := backup.Run(b, &wire.Task{Kind: wire.AdoptTask, Stream: lostStream, Adoption: 1}, 1, 1)
	must(t, err)
	ship(t, b, backup.Position{Shard: 1}, 1, backup.Note{Era: &backup.Era{}})
	ship(t, b, backup.Position{Shard: 1, Note: 1}, 1, backup.Note{Era: &backup.Era{Child: 2}})
	must(t, b.Delete(adoptedFlag(2)))
	must(t, backup.ReadFamily(b, lostStream, 1))
}

func adoptedFlag(shard wire.GroupID) string {
	return fmt.Sprintf("evidence/%016x/%d/end/adopted-1", lostStream, shard)
}

func TestTheTargetDatesADelayedShipmentByItsArrival(t *testing.T) {
	b := ownedTarget(t)
	s := backup.Shipment{Notes: []json.RawMessage{wire.JSON(backup.Note{Time: 10})}, Present: func() memory.Time { return 50 }}
	s.Journal = backup.Journal{Stream: wire.Stream{ID: lostStream}, Last: backup.Position{Shard: 1, Note: 1}}
	must(t, s.Ship(b))
	s.Shipped = 1
	if got, err := s.LastShipped(b); got != 50 || err != nil {
		t.Errorf("it is of %d (%v)", got, err)
	}
}

func TestTheTargetDatesTheLastShipment(t *testing.T) {
	b := ownedTarget(t)
	for at, w := range map[memory.Time]*backup.Watch{
		10: ship(t, b, backup.Position{Shard: 1}, 0, backup.Note{Time: 10}),
		30: ship(t, b, backup.Position{Shard: 1, Note: 1}, 0, backup.Note{Time: 20}, backup.Note{Time: 30}),
		0:  {Journal: backup.Journal{Stream: wire.Stream{ID: lostStream}, Last: backup.Position{Shard: 2}, Shipped: 5}},
	} {
		if got, err := w.LastShipped(b); got != at || err != nil {
			t.Errorf("note %d is of %d (%v), want %d", w.Shipped, got, err, at)
		}
	}
}
