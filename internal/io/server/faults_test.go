package server_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/wire"
)

func TestKillAnyNode(t *testing.T) {
	r := newRig(t)
	for _, p := range r.Nodes {
		p.Kill()
		r.progress()
		r.restart()
	}
}

func (r *rig) killAll() {
	for _, p := range r.Nodes {
		r.must(p.Signal(syscall.SIGSTOP)) // at once, so that none reacts to another's end
	}
	for _, p := range r.Nodes {
		p.Kill()
	}
}

func TestKillAllNodes(t *testing.T) {
	r := newRig(t)
	r.killAll()
	// The witnesses show that their disks are current, so two need not wait for the third.
	r.must(errors.Join(r.Nodes[0].Start(), r.Nodes[1].Start()))
	r.progress()
	r.restart()

	r.killAll()
	for _, p := range r.Nodes {
		r.must(p.ForgetWitness())
	}
	r.restart()
}

func TestPlannedRestartFailsNoRequest(t *testing.T) {
	r := newRig(t)
	for _, p := range r.Nodes {
		expect(t, "", p.Stop(), true)
		r.progress()
		r.restart()
	}
	if r.stop(); r.refused.Load() != nil {
		t.Error(*r.refused.Load())
	}
}

func TestPlannedStopEndsWithNoOneToTakeOver(t *testing.T) {
	r := newRig(t)
	r.Nodes[1].Kill()
	r.Nodes[2].Kill()
	expect(t, "", r.Nodes[0].Stop(), true)
	r.restart()
}

// Node 1 and node 2 alone acknowledge some writes. Then node 1 forgets them, and
// must not make a majority with node 3, which never had them.
func TestForgetfulDiskWaitsForEveryVoter(t *testing.T) {
	for _, kind := range []string{"old", "empty"} {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t)
			forgetful, informed, behind := r.Nodes[0], r.Nodes[1], r.Nodes[2]
			image := t.TempDir()
			if kind == "old" {
				forgetful.Kill()
				r.must(os.CopyFS(image, os.DirFS(forgetful.Dir)))
				r.restart()
			}
			behind.Kill()
			r.progress()
			forgetful.Kill()
			informed.Kill()
			r.must(errors.Join(os.RemoveAll(forgetful.Dir), os.CopyFS(forgetful.Dir, os.DirFS(image))))

			r.must(errors.Join(forgetful.Start(), behind.Start()))
			waiting := func(g wire.GroupState) bool {
				return g.Rejoining && slices.Equal(g.WaitsFor, []wire.NodeID{informed.ID})
			}
			r.await(forgetful, "waiting for the informed node", waiting)
			time.Sleep(3 * time.Second) // room for an election that must not happen
			r.await(forgetful, "still waiting", waiting)

			r.restart()
			r.proveWhole(forgetful)
		})
	}
}

func TestCatchUpBySnapshot(t *testing.T) {
	const kept = 20
	r := newRig(t, fmt.Sprint("--log-entries=", kept))
	absent := r.Nodes[2]
	absent.Kill()
	for range 8 {
		r.progress()
	}
	r.await(r.Nodes[0], "keeping its logs short", func(g wire.GroupState) bool { return g.LogLength <= 4*kept })
	state, err := r.Nodes[0].State(t.Context())
	r.must(err)
	busy := map[wire.GroupID]bool{} // by chance, a shard may have no owner
	for _, g := range state.Groups {
		if g.Group != wire.ControlGroup && g.Applied > 4*kept {
			busy[g.Group] = true
		}
	}
	if len(busy) == 0 {
		t.Fatalf("no shard has outgrown its log: %+v", state.Groups)
	}
	r.restart()
	r.await(absent, "restored from snapshots", func(g wire.GroupState) bool { return g.Snapshots > 0 || !busy[g.Group] })
	r.proveWhole(absent)
}

func TestFullDisk(t *testing.T) {
	r := newRig(t)
	p := r.Nodes[0]
	err := p.FillDisk()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	r.must(err)
	r.awaitFailure(p, "the disk is full", "Make room")
	r.progress()
	r.restart()
	r.proveWhole(p)
}

func TestCorruptFileIsDiscardedAndRebuilt(t *testing.T) {
	r := newRig(t)
	p, discard := r.Nodes[0], "node discard --dir "+r.Nodes[0].Dir
	r.lethe(discard+" --force", false, "in use")
	p.Kill()
	r.restart() // which writes a table
	p.Kill()
	r.lethe(discard, false, "no damage", "--force")

	tables, _ := filepath.Glob(filepath.Join(server.StoreDir(p.Dir), "*.sst"))
	for _, table := range tables {
		data, err := os.ReadFile(table)
		r.must(err)
		data[len(data)/2] ^= 1
		r.must(os.WriteFile(table, data, 0o600))
	}
	r.must(p.Start())
	r.awaitFailure(p, "corrupt", "lethe "+discard)
	r.rebuild(p)
}

func TestDivergedReplicaIsDiscardedAndRebuilt(t *testing.T) {
	r := newRig(t)
	p := r.Nodes[0]
	p.Kill()
	// A stray key changes the state's hash and no answer.
	store, err := disk.Open(server.StoreDir(p.Dir), disk.Options{CacheBytes: 8 << 20})
	r.must(err)
	b := store.Batch()
	b.Set(kv.In(layout.OwnerSpace).Bytes(make([]byte, 40)), nil)
	r.must(errors.Join(b.Commit(), store.Close()))

	r.must(p.Start())
	r.awaitFailure(p, "lethe node discard")
	r.rebuild(p)
}

// rebuild follows the advice of a node that has found damage.
func (r *rig) rebuild(p *dev.Process) {
	r.t.Helper()
	r.must(p.Start())
	r.awaitFailure(p, "last stopped because", "lethe node discard")
	r.progress()

	r.lethe("node discard --dir "+p.Dir, true)
	want := []string{filepath.Join(p.Dir, "disk.json"), filepath.Join(p.Dir, "lock")}
	if left, _ := filepath.Glob(filepath.Join(p.Dir, "*")); !slices.Equal(left, want) {
		r.t.Errorf("want only the disk's name and the lock to be left, got %q", left)
	}
	r.restart()
	r.proveWhole(p)
}

func TestDeclareLost(t *testing.T) {
	r := newRig(t)
	rebooted, lost := r.Nodes[0], r.Nodes[2]
	peers := " --peers " + r.Peers()
	r.lethe("node declare-lost 3 --yes"+peers, false, "not lost")

	lost.Kill()
	r.progress()
	rebooted.Kill()
	r.must(errors.Join(rebooted.ForgetWitness(), rebooted.Start()))
	waiting := func(g wire.GroupState) bool { return g.Rejoining && slices.Equal(g.WaitsFor, []wire.NodeID{lost.ID}) }
	r.await(rebooted, "waiting for the lost node", waiting)
	r.lethe("node status"+peers, false, "waits for nodes [3]")
	r.lethe("node declare-lost 3"+peers, false, "vouch", "--yes")
	r.await(rebooted, "still waiting", waiting)

	r.lethe("node declare-lost 3 --yes"+peers, true, "knows nodes [3] as lost")
	r.progress()

	r.must(lost.Start())
	r.awaitFailure(lost, "declared lost")
	r.must(r.Ready(devtest.Context(t)))

	rebooted.Kill()
	r.lethe("node declare-lost 1 --yes"+peers, false, "majority")
	r.must(errors.Join(rebooted.ForgetWitness(), rebooted.Start()))
	r.progress()
}

func TestWildClock(t *testing.T) {
	file := filepath.Join(t.TempDir(), "offset")
	r := newRig(t)
	p := r.Nodes[0]
	r.must(errors.Join(p.Stop(), p.Start("--clock-file", file), os.WriteFile(file, []byte("48h\n"), 0o600)))
	devtest.Eventually(t, func() error {
		state, err := p.State(t.Context())
		if err == nil && (state.Wall.Sub(memory.TimeOf(time.Now())) < 47*time.Hour || state.CPUSeconds <= 0) {
			err = fmt.Errorf("the node reports the time %v and %v s of CPU", state.Wall, state.CPUSeconds)
		}
		return err
	})
	r.progress()
}

func TestNodeRefusesBadFlags(t *testing.T) {
	t.Parallel()
	r := &rig{t: t, Cluster: devtest.Start(t, dev.Config{Nodes: 1})}
	p, fresh := r.Nodes[0], " --dir "+t.TempDir()
	for args, want := range map[string]string{
		"--id 1 --peers " + r.Peers() + " --dir " + p.Dir:        "in use by process",
		"--id 1 --peers " + r.Peers() + fresh:                    "address already in use",
		"--id 2 --peers " + r.Peers() + fresh:                    "no node 2",
		"--id 1 --peers " + r.Peers() + ",1=localhost:1" + fresh: "repeats",
		"--id 1 --peers 1=localhost" + fresh:                     "ID=HOST:PORT",
		"--id 1 --peers " + r.Peers() + " --lease 1ms" + fresh:   "--lease",
	} {
		r.lethe("node "+args, false, want)
	}
	r.must(p.Stop())
	r.lethe("node --id 2 --peers 2="+p.Address+" --witness-dir "+t.TempDir()+" --dir "+p.Dir, false, "belongs to node 1")
	r.lethe("node discard --dir "+t.TempDir(), false, "holds no store")
}
