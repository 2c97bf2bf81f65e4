package placement_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// withoutZone returns a cluster of twelve nodes, whose nodes 3, 6, 9 and 12 have just fallen silent.
func withoutZone(t *testing.T) *watched {
	w := &watched{cluster: newCluster(t, 12, 3, 48)}
	for id := wire.NodeID(3); id <= 12; id += 3 {
		w.silent[id] = time.Second
	}
	return w
}

func (w *watched) pass(span time.Duration) {
	w.run(span, func() {
		for id := range w.silent {
			w.silent[id] += time.Second
		}
	})
}

func (w *watched) wantNoCopies(when string) {
	if w.Helper(); w.copies > 0 {
		w.Fatalf("%s, %d shards were copied", when, w.copies)
	}
}

func TestTheLossOfAZoneCopiesNoShard(t *testing.T) {
	w := withoutZone(t)
	w.pass(4 * replaceAfter)
	w.wantNoCopies("while the zone was out")
	for _, id := range w.Control {
		if w.silent[id] > 0 {
			t.Errorf("the control group still has node %d", id)
		}
	}

	delete(w.silent, 3)
	w.pass(2 * replaceAfter)
	w.wantNoCopies("with one node back")

	delete(w.silent, 6)
	delete(w.silent, 9)
	w.pass(replaceAfter - time.Second)
	w.wantNoCopies("while the last was coming back")
	if w.pass(time.Minute); w.holds(12) > 0 {
		t.Errorf("node 12 stayed away, and still holds %d shards", w.holds(12))
	}
	w.wantZones(3)
}

func TestAZoneIsRebuiltElsewhereAfterADay(t *testing.T) {
	w := withoutZone(t)
	w.pass(time.Minute)
	w.now += 23 * time.Hour
	w.pass(2 * replaceAfter)
	w.wantNoCopies("within a day")
	w.now += time.Hour
	w.pass(replaceAfter)
	w.wantZones(2)
}

func TestAnOperatorNeedNotWaitForAZone(t *testing.T) {
	w := withoutZone(t)
	w.Member(3).Draining, w.Member(6).Lost = true, true
	if w.pass(2 * replaceAfter); w.holds(3)+w.holds(6) > 0 || w.holds(9) == 0 {
		t.Fatalf("nodes 3, 6 and 9 hold %d, %d and %d shards", w.holds(3), w.holds(6), w.holds(9))
	}
}

func TestHalfOfAZoneIsReplacedAsUsual(t *testing.T) {
	w := withoutZone(t)
	delete(w.silent, 3)
	delete(w.silent, 6)
	if w.pass(2 * replaceAfter); w.holds(9)+w.holds(12) > 0 {
		t.Fatalf("nodes 9 and 12 hold %d and %d shards", w.holds(9), w.holds(12))
	}
}

func TestTheShardsOfALostZoneGetTheirThirdCopyAsThoseOfALostNodeDo(t *testing.T) {
	if openbug.Reproduces(t, "is in 3 zones, want 2") {
		return
	}
	w := withoutZone(t)
	w.pass(time.Minute)
	w.pass(3 * replaceAfter)
	w.wantZones(2)
}
