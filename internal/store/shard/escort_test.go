package shard_test

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// shipWithEscorts sends none of the increments.
func (k *kept) shipWithEscorts() {
	j := k.state.Journal()
	k.view(func(r packed.Reader) {
		shipment := j.Unshipped(r)
		shipment.Random = func([]byte) {}
		if _, whole, err := k.state.Escort(r, shipment, must(shipment.Erasings(k.state.Rules().Hasher)), nil); !whole || err != nil {
			k.Fatal(whole, err)
		}
		must(0, shipment.Ship(k.target))
	})
	k.apply(k.tick(), k.state.Shipped(j.Last.Note))
	k.unsent = nil
}

// keptWithEscort has lost the increments of a move, and of puts that tie two records to others.
func keptWithEscort(t *testing.T) (_ *kept, base memory.Time) {
	k := newKeptAt(t, memory.EscortedErases)
	k.putAll("a/old", "a/source", "a/summary", "t/joins")
	base = k.backUp()
	summary := put("a/summary", "2", forever)
	summary.Sources = []memory.Source{{Namespace: memory.NewNamespace("a"), Key: "source"}}
	k.ok("ana", put("a/new", "1", forever), summary, say("t/joins", forever), on(wire.EraseKey, "a/old"))
	k.shipWithEscorts()
	return k, base
}

func TestEscortsTakeThePlaceOfOlderRecords(t *testing.T) {
	k, base := keptWithEscort(t)
	n, _, err := k.restoreUntil(base, backup.Latest, wire.Everywhere, 1)
	must(n, err).holds("ana", "t/joins", "a/summary", "a/new", "a/source")
}

func TestASecondRestoreGoesByTheEscortsOfTheFirst(t *testing.T) {
	k, base := keptWithEscort(t)
	n := k.takeOver(base, backup.Latest)
	n.ok("ana", on(wire.EraseKey, "a/source"))
	n.ok("ana", say("t/last", ttl(time.Second)))
	n.wait(time.Minute)
	n.ship()
	n.holds("ana", "a/new")
	again, _, err := n.restoreUntil(base, backup.Latest, wire.Everywhere, math.MaxInt)
	must(again, err).holds("ana", "a/new")
	again, _, err = n.restoreUntil(base, 0, wire.Everywhere, math.MaxInt)
	must(again, err).holds("ana")
}

func TestNoRestoreTakesEscortsThatAnEarlierOneHasLeft(t *testing.T) {
	k, base := keptWithEscort(t)
	n := k.takeOver(base, 0)
	n.ok("ana", put("a/new", "2", ttl(time.Second))) // which leaves no note, since it replaces nothing there
	n.wait(time.Minute)
	n.ship()
	again, _, err := n.restoreUntil(base, backup.Latest, wire.Everywhere, math.MaxInt)
	must(again, err).holds("ana", "t/joins", "a/summary", "a/source")
}

func TestARestoresEscortExtendsNoRecordThatHasLeftItsThread(t *testing.T) {
	k := newKeptAt(t, memory.EscortedErases)
	k.ok("ana", say("t/stays", ttl(time.Hour)), say("t/leaves", ttl(time.Hour)))
	k.wait(time.Minute) // so that no escort has these
	base := k.backUp()
	k.ok("ana", say("t/summary", forever), on(wire.EraseKey, "a/none"))
	k.shipWithEscorts()
	k.ok("ana", put("t/leaves", "2", ttl(2*time.Hour)))
	k.shipWithEscorts()
	n := k.takeOver(base, backup.Latest)
	n.wait(3 * time.Hour)
	n.holds("ana", "t/summary", "t/stays")
}
