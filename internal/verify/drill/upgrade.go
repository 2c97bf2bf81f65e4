package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/wire"
)

// upgradeFaults strike between the steps of an upgrade, unless others are chosen.
var upgradeFaults = []string{"kill", "power-loss", "pause-leader", "partition", "old-disk", "empty-disk"}

// An upgrade takes a cluster from the old binary to this one.
type upgrade struct {
	*drill
	faults *schedule
	// The stragglers are never upgraded in time.
	oldNode, oldGateway *dev.Process
}

// playUpgrade does to Lethe what Lethe is for. Releases of the app, with their
// re-keys and policies, go on while the binaries change.
func (d *drill) playUpgrade(ctx context.Context) error {
	u := &upgrade{drill: d, oldNode: d.cluster.Nodes[d.Nodes-1], oldGateway: d.cluster.Gateways[1]}
	// The rolls need the same nodes throughout.
	unfit := func(f fault) bool { return f.lane != ofNodes || f.joins }
	u.faults = &schedule{kinds: slices.DeleteFunc(d.chosenFaults(), unfit), rng: rand.New(rand.NewPCG(d.Seed, 1))}
	d.say("Everything runs the old binary, at store version %d.", d.storeFloor)
	rolls := func(ctx context.Context) error { return u.amidReleases(ctx, u.rollThrice) }
	if u.keepsFloor() {
		return inOrder(ctx, d.load, d.staff, rolls, d.calm, d.fleet.retire, d.epilogue, u.checkLogs)
	}
	return inOrder(ctx, d.load, d.staff, rolls, u.leaveBehind, d.calm, u.refuseOldBinary, d.fleet.retire, d.epilogue, u.checkLogs)
}

// keepsFloor reports whether the old binary is an earlier release of this store version.
func (u *upgrade) keepsFloor() bool { return u.storeFloor == memory.StoreVersion }

// amidReleases plays releases for as long as a step takes, and at least those that open every history.
func (u *upgrade) amidReleases(ctx context.Context, step func(context.Context) error) error {
	all, ctx := errgroup.WithContext(ctx)
	var done atomic.Bool
	u.releases = 0
	all.Go(func() error {
		defer done.Store(true)
		return step(ctx)
	})
	all.Go(func() error {
		for !done.Load() || u.releases < len(firstReleases) {
			if err := u.release(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return all.Wait()
}

func (u *upgrade) rollThrice(ctx context.Context) error {
	everyNode, allButOne := u.cluster.Nodes, u.cluster.Nodes[:u.Nodes-1]
	for _, roll := range []struct {
		heading, binary string
		nodes           []*dev.Process
	}{
		{"1. Forward", u.Binary, everyNode},
		{"2. Back, since the floor still allows it", u.OldBinary, everyNode},
		{"3. Forward again, but for one node and one gateway", u.Binary, allButOne},
	} {
		u.heading("%s", roll.heading)
		if err := u.rollCallers(ctx, roll.binary); err != nil {
			return err
		}
		for _, node := range roll.nodes {
			if err := u.rollNode(ctx, node, roll.binary); err != nil {
				return err
			}
		}
	}
	return nil
}

func (u *upgrade) age(binary string) string {
	if binary == u.OldBinary {
		return "old"
	}
	return "new"
}

// rollCallers comes before the nodes, so that each binary's nodes meet the other's callers.
func (u *upgrade) rollCallers(ctx context.Context, binary string) error {
	gateway := u.cluster.Gateways[0]
	served := u.excuse(throughGateway)
	if err := gateway.Stop(); err != nil {
		return err
	}
	gateway.Argv[0] = binary
	if err := gateway.Start(); err != nil {
		return err
	}
	if err := await(ctx, "the gateway to serve", func() error { return u.askGateway(ctx) }); err != nil {
		return err
	}
	served()
	u.say("%s and the fleet now run the %s binary.", gateway.Name, u.age(binary))
	return u.rebuild(ctx, binary)
}

func (u *upgrade) rollNode(ctx context.Context, node *dev.Process, binary string) error {
	if err := u.swap(ctx, node, binary); err != nil {
		return err
	}
	u.say("%s now runs the %s binary, and its state hashes match a peer's.", node.Name, u.age(binary))
	if len(u.faults.kinds) == 0 {
		return nil
	}
	return u.inflict(ctx, u.faults)
}

// swap is a planned restart into another binary. It returns once each of the node's
// replicas has matched a hash. The first of a roll has only the other binary's to match.
func (u *upgrade) swap(ctx context.Context, node *dev.Process, binary string) error {
	defer u.beginIncident(plannedRestart, "")()
	planned := node.Running()
	if planned {
		if err := node.Stop(); err != nil {
			return err
		}
	}
	node.Argv[0] = binary
	if err := cmp.Or(node.Start(), u.whole(ctx)); err != nil {
		return err
	}
	if planned && strings.Contains(node.Output(), "disk_known_current=false") {
		return fmt.Errorf("%s had to rejoin after a planned stop; see %s", node.Name, node.LogPath)
	}
	// An idle shard is not hashed again, so give each one entries to apply.
	stir := &wire.Policy{Namespace: memory.NewNamespace("upgrade drill"), MaxTTLSeconds: 3600, Version: 1}
	for _, verb := range []wire.Verb{wire.SetPolicy, wire.DeletePolicy} {
		if _, err := u.pursue(ctx, wire.Call{Verb: verb, Policy: stir}, func(r wire.Reply) bool { return r.Policy.State != wire.PolicyWaiting }); err != nil {
			return err
		}
	}
	return await(ctx, node.Name+" to compare its state", func() error {
		state, err := node.State(ctx)
		if err != nil {
			return cmp.Or(node.Err(), err)
		}
		if i := slices.IndexFunc(state.Groups, func(g wire.GroupState) bool { return g.Digests == 0 }); i >= 0 {
			return fmt.Errorf("no peer's hash of group %d has matched", state.Groups[i].Group)
		}
		return nil
	})
}

// checkLogs looks for any two replicas that ever differed. A node stops only if a majority contradicts it.
func (u *upgrade) checkLogs(context.Context) error {
	for _, node := range u.cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		if err != nil {
			return err
		}
		if strings.Contains(string(log), "state differs") {
			return fmt.Errorf("replicas disagreed on a state hash; see %s", node.LogPath)
		}
	}
	u.say("No two replicas ever disagreed on a state hash.")
	return nil
}

// learnStoreFloor tells the drill where the cluster stands before its first round.
func (d *drill) learnStoreFloor(ctx context.Context) error {
	var status *client.Status
	err := await(ctx, "the cluster's status", func() (err error) {
		status, err = d.admin.Status(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if d.storeFloor = status.Floors.Store; d.OldBinary != "" && d.storeFloor < memory.StoreVersion.OldestFloor() {
		return errors.Join(errUnfit, fmt.Errorf("--old-binary has store version %d; none before version %d can run beside this one", d.storeFloor, memory.StoreVersion.OldestFloor()))
	}
	return nil
}
