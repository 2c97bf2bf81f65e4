package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/node"
)

// FirstMovingSeed begins the harsh seeds in which a node that has joined may come back from a
// power loss on a new address. Mail to its former ones is lost; clients' calls still reach it.
const FirstMovingSeed = 5_000_000_000

func (m *machine) address() string { return cmp.Or(m.movedTo, m.name) }

// machineAt returns the machine that has, or has had, an address.
func (w *world) machineAt(address string) *machine {
	name, _, _ := strings.Cut(address, "@")
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == name })]
}

func (w *world) mayChangeAddress(m *machine) {
	if w.Moves && int(m.id) > len(w.founders) && w.oneIn(2) {
		m.movedTo = fmt.Sprint(m.name, "@", w.now)
		w.tracef(m.name, "moves to %s", m.movedTo)
	}
}

// withSeeds gives a node what its --join and its membership file would.
func (w *world) withSeeds(cfg node.Config) node.Config {
	if w.Moves && cfg.Founders == nil && w.founded() {
		cfg.ClusterID = w.operator.Map().ID()
		for _, m := range w.machines {
			cfg.Seeds = append(cfg.Seeds, m.address())
		}
	}
	return cfg
}
