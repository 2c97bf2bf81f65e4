package upkeep

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/wire"
)

type pacedNode struct {
	Node
	pace int
}

func (n pacedNode) Migration() *wire.MigrationOrder {
	return &wire.MigrationOrder{RowsPerSecond: n.pace}
}

func TestOnlyARekeyWithoutAPaceKeepsALargeNodesCores(t *testing.T) {
	strained := admit.NewPacer()
	for range 10 {
		strained.Observe(admit.Signs{Requests: 1, Noticed: 1}, 0)
	}
	for _, c := range []struct{ cores, pace, thousandths int }{{8, wire.Unthrottled, 1500}, {8, 50_000, 375}, {4, wire.Unthrottled, 125}} {
		k := Keeper{cfg: Config{Cores: c.cores, Pacer: strained}, node: pacedNode{pace: c.pace}}
		if got := int(k.Allowance(1, 0)+500) / 1000; got != c.thousandths {
			t.Errorf("%+v: it gets %d thousandths of a core", c, got)
		}
	}
}
