package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/verify/workload"
)

// Options shape a drill. With no Faults and no Addresses it tells the story.
type Options struct {
	Binary string // the lethe binary, for nodes, gateways and workers
	// OldBinary, if set, has Binary's store version or the one before. The drill then plays the upgrade.
	OldBinary string
	Dir       string // where the drill makes its directory; the system's temporary one if empty
	Keep      bool   // keep that directory even if the drill passes
	Seed      uint64

	Nodes int
	Lease time.Duration
	// Addresses, if set, are the nodes of a running cluster to use in place of the
	// drill's own. Gateway is then the URL of one of its gateways, or empty.
	Addresses []string
	Gateway   string

	Processes int
	Rate      int // calls a second, over all processes
	Records   int // made-up records, unless there is Input
	Input     []workload.Record

	Faults   []string // from FaultNames, or "all"
	Duration time.Duration
	Round    time.Duration // how much of the Duration is judged at a time
	Tamper   []string      // from TamperNames, or "all"
	Disaster bool          // in place of the rest of the story, or after the Faults
	Target   string        // an empty backup target, with which it plays only the loss of every node under load
}

func (o *Options) check() error {
	own := len(o.Addresses) == 0
	switch {
	case own && o.Nodes < 1, o.Processes < 1, o.Rate < 1, o.Records < 1 && len(o.Input) == 0:
		return errors.New("--nodes, --processes, --rate and --records must be at least 1")
	case o.Duration <= 0 || o.Round <= 0:
		return errors.New("--duration and --round must be positive")
	case o.Target != "" && (!own || o.Nodes < 3 || len(o.Faults)+len(o.Tamper) > 0 || o.Disaster || o.OldBinary != ""):
		return errors.New("--target plays a scene of its own, on at least 3 nodes that the drill starts")
	case own && o.Gateway != "":
		return errors.New("--gateway belongs to a running cluster; give its nodes' addresses in --nodes")
	case o.OldBinary != "" && (!own || o.Nodes < 3):
		return errors.New("--old-binary needs the drill's own cluster, of at least 3 nodes")
	case own && o.Nodes < 3 && len(o.Faults) > 0:
		return errors.New("--faults needs at least 3 nodes, so that a majority outlives the loss of one")
	case !own && (len(o.Faults)+len(o.Tamper) > 0 || o.Disaster):
		return errors.New("--faults, --tamper and --disaster need the drill's own cluster; on a running one, make the faults from outside")
	}
	return errors.Join(known("--faults", o.Faults, FaultNames()), known("--tamper", o.Tamper, TamperNames()))
}

func known(flag string, given, names []string) error {
	for _, name := range given {
		if name != "all" && !slices.Contains(names, name) {
			return fmt.Errorf("%s has no %q; choose all, or from %s", flag, name, strings.Join(names, ", "))
		}
	}
	return nil
}

func chosen(given []string, name string) bool {
	return slices.Contains(given, name) || slices.Contains(given, "all")
}
