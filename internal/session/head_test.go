package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var mostlyOthers = []string{"n1", "x1", "x2", "x3", "x4", "x5", "x6", "x7"}

func TestTheMapIsAskedOfTheNodeThatSentItsHead(t *testing.T) {
	for name, seeds := range map[string][]string{"among all seeds": mostlyOthers, "asked alone": {"n1"}} {
		t.Run(name, func(t *testing.T) {
			for draws := range 10 {
				w := amongOthers(t, draws, silence)
				w.session.SetSeeds(seeds)
				if w.ends(w.begin(w.session.FetchHead), ""); len(seeds) == 1 {
					w.session.SetSeeds(mostlyOthers)
				}
				began := w.now
				if w.ends(w.begin(w.session.FetchMap), ""); w.now-began >= patience {
					t.Fatalf("the map took %v", w.now-began)
				}
			}
		})
	}
}

func TestStrangersDoNotSpeakForAKey(t *testing.T) {
	unknownKey := outcome{reply: wire.MapReply{Err: memory.Errorf(memory.Unauthenticated, "no such key")}}
	for draws := range 10 {
		w := amongOthers(t, draws, unknownKey)
		w.ends(w.begin(w.session.FetchHead), "")
		w.down["n1"] = unknownKey
		w.ends(w.begin(w.session.FetchMap), memory.Unauthenticated)
	}
}

// amongOthers returns a world in which one seed is the cluster's. Its place among them depends on draws.
func amongOthers(t *testing.T, draws int, others outcome) *world {
	w := newWorld(t)
	for _, address := range mostlyOthers[1:] {
		w.down[address] = others
	}
	for range draws + 1 {
		w.session.SetSeeds(mostlyOthers)
	}
	return w
}
