package backup_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARestoreTakesUnmarkedNotesOnlyWithTheWritesBeforeThem(t *testing.T) {
	second := func(n int) memory.Time { return memory.Time(0).Add(time.Duration(n) * time.Second) }
	erase := backup.Note{Time: second(10), Epoch: 1}
	rules := backup.Note{Time: second(10), Era: &backup.Era{}}
	split := backup.Note{Time: second(10), Era: &backup.Era{Child: 2}}
	for name, c := range map[string]struct {
		notes                 []backup.Note
		watermark, increments memory.Time
		want                  int
	}{
		"an erase with its writes":           {[]backup.Note{erase, rules}, second(9), second(10), 2},
		"an erase well behind a watermark":   {[]backup.Note{erase}, second(13), second(9), 1},
		"a former leader's clock was ahead":  {[]backup.Note{erase}, second(11), second(9), 0},
		"new rules take no erase along":      {[]backup.Note{erase, rules}, second(9), second(9), 0},
		"new rules before an erase":          {[]backup.Note{rules, erase}, second(9), second(9), 1},
		"a split, which writes may outstrip": {[]backup.Note{erase, split}, second(9), second(9), 2},
	} {
		mark := backup.Watermark{Range: wire.Everywhere, Until: c.watermark}
		got, err := backup.CountUnmarked(c.notes, mark, wire.Reach{Range: wire.Everywhere, Until: c.increments})
		if got != c.want || err != nil {
			t.Errorf("%s: it takes %d notes, want %d (%v)", name, got, c.want, err)
		}
	}
}

func TestALateEarlyRunLeavesTheFinalOne(t *testing.T) {
	b := ownedTarget(t)
	late := backup.Shipment{Watch: *ship(t, b, backup.Position{Shard: 1}, 0, backup.Note{}), Notes: []json.RawMessage{wire.JSON(backup.Note{})}, Early: true}
	late.Shipped = 0
	must(t, late.Send(b))
	if last, err := backup.LastFinal(b, lostStream, 1); last != 1 || err != nil {
		t.Errorf("the journal is final up to note %d (%v)", last, err)
	}
}
