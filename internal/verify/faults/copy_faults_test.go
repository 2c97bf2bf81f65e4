//go:build faults && spiral

package faults_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/disk/rawfiles"
	"github.com/lanternway/lethe/internal/wire"
)

// copying is a cluster whose third node misses a purge again and again, and so needs snapshots.
type copying struct {
	*cluster
	memories *client.Client
	users    *users
	receiver *dev.Process
	images   map[wire.NodeID]string
	saved    sync.Map // of each savedRow, the checksum of its value
	rounds   int
}

type savedRow struct{ owner, key string }

// An erased owner had a value that occurs nowhere else.
type erasedOwner struct {
	name, receipt string
	value         []byte
}

// startCopying gives each node a file system of its own.
func startCopying(t *testing.T, cfg dev.Config) *copying {
	c := &copying{cluster: newCluster(t), images: map[wire.NodeID]string{}}
	for id := wire.NodeID(1); id <= 3; id++ {
		folder := t.TempDir()
		c.mountImage(c.nodeDir(id), folder, 1500)
		c.images[id] = filepath.Join(folder, "image")
	}
	cfg.Binary, cfg.Dir, cfg.NodeArgs = *lethe, c.dir, func(wire.NodeID) []string {
		return []string{"--shard-mb=4096", "--log-entries=200", "--memory-mb=256", "--purge-within=24s", "--digest-every=10s"}
	}
	c.Cluster = devtest.Start(t, cfg)
	c.Cleanup(func() {
		for _, node := range c.Nodes {
			if log, _ := os.ReadFile(node.LogPath); bytes.Contains(log, []byte("state differs")) {
				t.Errorf("%s has seen replicas that differ", node.Name)
			}
			if *keep != "" {
				c.run("install", "-D", "-t", filepath.Join(*keep, t.Name()), node.LogPath)
			}
		}
	})
	options := c.AsNode()
	options.Version = 1
	c.memories, c.receiver = devtest.Dial(t, c.Cluster, options), c.Nodes[2]
	return c
}

// fillMixed saves about 100 MB: small owners, a very large one, large values, embeddings and derived rows.
func (c *copying) fillMixed() {
	var saving errgroup.Group
	saving.SetLimit(4)
	save := func(owner string, rows, valueBytes, dimensions int, derived bool) {
		saving.Go(func() error {
			var puts []client.Operation
			for key := range rows {
				put := client.PutRequest{Namespace: []string{"notes"}, Key: fmt.Sprint(key), Value: noise(valueBytes), Lifetime: forever}
				for d := range dimensions {
					put.Embedding = append(put.Embedding, float32(put.Value[1+d%100])/float32(d+1))
				}
				if derived && key%4 > 0 {
					put.DerivedFrom = []client.Source{{Namespace: put.Namespace, Key: fmt.Sprint(key - 1)}}
				}
				if puts = append(puts, put); key%(1+rows/40) == 0 {
					c.saved.Store(savedRow{owner, put.Key}, crc32.ChecksumIEEE(put.Value))
				}
			}
			for batch := range slices.Chunk(puts, min(400, 2_000_000/valueBytes)) {
				var err error = client.ErrOverloaded
				for tries := 0; err != nil; tries++ {
					if _, err = c.memories.Batch(c.Context(), owner, batch); err != nil && tries == 20 {
						return err
					}
				}
			}
			return nil
		})
	}
	save("huge", 60_000, 200, 0, false)
	for i := range 20 {
		save(fmt.Sprint("large", i), 1, 900_000, 0, false)
		save(fmt.Sprint("embedded", i), 600, 400, 768, false)
		save(fmt.Sprint("derived", i), 400, 400, 0, true)
	}
	for i := range 300 {
		save(fmt.Sprint("small", i), 150, 400, 0, false)
	}
	c.must(saving.Wait())
	c.users = startUsers(c.T, c.memories, 24, 20*time.Millisecond)
}

// plant saves owners to erase, some in each shard.
func (c *copying) plant() (owners []*erasedOwner) {
	c.rounds++
	for i := range 6 {
		o := &erasedOwner{name: fmt.Sprint("erased", c.rounds, "-", i), value: []byte(rand.Text())}
		c.save(c.memories, o.name, "k", wire.JSON(string(o.value)))
		owners = append(owners, o)
	}
	return owners
}

func (c *copying) erase(owners []*erasedOwner) {
	for _, o := range owners {
		devtest.Eventually(c.T, func() error {
			result, err := c.memories.ClearOwner(c.Context(), o.name)
			o.receipt = result.Receipt
			return err
		})
	}
}

// filesWith returns the nodes' files that have one of the owners' values.
func (c *copying) filesWith(owners []*erasedOwner) (paths []string) {
	_ = filepath.WalkDir(c.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			data, _ := rawfiles.ReadFile(vfs.Default, path) // it may be gone
			if slices.ContainsFunc(owners, func(o *erasedOwner) bool { return bytes.Contains(data, o.value) }) {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

func (c *copying) expectPurged(owners []*erasedOwner) {
	c.Helper()
	for _, o := range owners {
		devtest.Eventually(c.T, func() error {
			c.expectAllRunning()
			receipt, err := c.memories.Receipt(c.Context(), o.receipt)
			if err == nil && receipt.State != client.Purged {
				return fmt.Errorf("the receipt of %s says %+v", o.name, receipt)
			}
			return err
		})
	}
	if paths := c.filesWith(owners); len(paths) > 0 {
		c.Errorf("purged values are still in %v", paths)
	}
}

// fallBehind kills the receiver, and waits until the others' purges have trimmed what it lacks.
func (c *copying) fallBehind(meanwhile func()) {
	c.receiver.Kill()
	meanwhile()
	time.Sleep(time.Second)
	passes := func(node *dev.Process) int { return strings.Count(node.Output(), "msg=purged") }
	for i, before := range []int{passes(c.Nodes[0]), passes(c.Nodes[1])} {
		devtest.Eventually(c.T, func() error {
			node := c.Nodes[i]
			if c.must(node.Err()); passes(node) <= before+1 {
				return fmt.Errorf("%s makes no pass", node.Name)
			}
			return nil
		})
	}
}

func (c *copying) hasFile(prefix string) bool {
	paths, _ := filepath.Glob(filepath.Join(c.receiver.Dir, "store", prefix+"*"))
	return len(paths) > 0
}

func (c *copying) usedBytes() int64 {
	var stat unix.Statfs_t
	c.must(unix.Statfs(c.receiver.Dir, &stat))
	return int64(stat.Blocks-stat.Bfree) * stat.Bsize
}

func (c *copying) logged(message string) bool {
	return slices.ContainsFunc(strings.Split(c.receiver.Output(), "\n"), func(line string) bool {
		return strings.Contains(line, message) && !strings.Contains(line, "group=0")
	})
}

// reach starts the receiver, and pauses it at a stage of its copy.
func (c *copying) reach(stage string) {
	c.Helper()
	before := c.usedBytes()
	reached := map[string]func() bool{
		"fetch":     func() bool { return c.usedBytes() > before+20<<20 },
		"switch":    func() bool { return c.logged("installing a snapshot") },
		"ingest":    func() bool { return c.hasFile("ingest-2") },
		"installed": func() bool { return c.logged("installed a snapshot") },
	}[stage]
	c.must(c.receiver.Start())
	for ctx := devtest.Context(c.T); !reached(); time.Sleep(time.Millisecond) {
		if err := errors.Join(ctx.Err(), c.receiver.Err()); err != nil {
			c.Fatalf("before the stage %q: %v", stage, err)
		}
	}
	c.must(c.receiver.Pause())
}

// cutPower has the node's file system drop all that is not yet on its device.
func (c *copying) cutPower(node *dev.Process) {
	const shutDown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and its flag
	c.run("mountpoint", "-q", node.Dir)
	dir, err := os.Open(node.Dir)
	c.must(err)
	c.must(errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, withoutFlush), dir.Close()))
	node.Kill()
	c.run("umount", node.Dir)
	c.run("mount", "-o", "loop", c.images[node.ID], node.Dir)
	c.must(node.ForgetWitness())
}

// finish expects the replicas to agree, and each pair of nodes to serve all that was saved.
func (c *copying) finish() {
	c.users.verify()
	c.plant()
	devtest.Eventually(c.T, func() error {
		state, err := c.AsNode().Node(c.Context(), c.receiver.Address)
		if err == nil && slices.ContainsFunc(state.Groups[1:], func(g wire.GroupState) bool { return g.Digests == 0 }) {
			return fmt.Errorf("some hash has not been matched: %+v", state.Groups)
		}
		return err
	})
	for _, node := range c.Nodes[:2] {
		c.must(node.Stop())
		c.expectSaved()
		c.must(errors.Join(node.Start(), c.Ready(devtest.Context(c.T))))
	}
}

func (c *copying) expectSaved() {
	for key, sum := range c.saved.Range {
		row := key.(savedRow)
		devtest.Eventually(c.T, func() error {
			got, err := c.memories.Get(c.Context(), client.GetRequest{Owner: row.owner, Namespace: []string{"notes"}, Key: row.key})
			if err == nil && (got.Memory == nil || crc32.ChecksumIEEE(got.Memory.Value) != sum) {
				c.Fatalf("%v is lost or altered", row)
			}
			return err
		})
	}
}

// round has a fault strike at a stage. Some owners are erased before the copy, and some during it.
func (c *copying) round(stage, name string, fault func()) {
	began := time.Now()
	before, during := c.plant(), c.plant()
	if len(c.filesWith(before)) == 0 {
		c.Fatal("the search finds no value even before its erase")
	}
	c.fallBehind(func() { c.erase(before) })
	c.reach(stage)
	c.erase(during)
	fault()
	for _, node := range c.Nodes {
		if node.Running() {
			c.must(node.Resume())
		} else {
			c.must(node.Start())
		}
	}
	c.expectPurged(slices.Concat(before, during))
	c.Logf("%s at %s: %.0f s, and %d installs since its start.", name, stage, time.Since(began).Seconds(), strings.Count(c.receiver.Output(), "installed a snapshot"))
}

func TestCopiesOutliveFaults(t *testing.T) {
	t.Run("of the receiver", func(t *testing.T) {
		c := startCopying(t, dev.Config{Shards: 2})
		c.fillMixed()
		for _, stage := range []string{"ingest", "switch", "installed", "fetch"} {
			c.round(stage, "a power loss", func() { c.cutPower(c.receiver) })
			c.round(stage, "a kill", c.receiver.Kill)
		}
		c.finish()
	})
	t.Run("of the others, with TLS", func(t *testing.T) {
		c := startCopying(t, dev.Config{Shards: 2, Secure: true})
		c.fillMixed()
		c.round("fetch", "a split", func() { c.must(c.memories.SplitShard(c.Context(), 1<<30)) })
		c.round("fetch", "a power loss of node 1", func() { c.cutPower(c.Nodes[0]) })
		c.round("fetch", "a planned stop of node 2", func() { c.must(c.Nodes[1].Stop()) })
		c.round("ingest", "a power loss of all", func() {
			for _, node := range c.Nodes {
				c.cutPower(node)
			}
		})
		c.round("switch", "a split", func() { c.must(c.memories.SplitShard(c.Context(), 3<<30)) })
		c.finish()
	})
	t.Run("beside a re-key and a lost node", func(t *testing.T) {
		c := startCopying(t, dev.Config{Shards: 2})
		c.fillMixed()
		rekey := client.Migration{Name: "move", Version: 2, From: client.Pattern{Namespace: &[]string{"notes"}}, To: client.Pattern{Namespace: &[]string{"new"}}}
		c.round("fetch", "the start of a re-key", func() {
			_, err := c.memories.StartMigration(c.Context(), rekey, client.MigrationOptions{RowsPerSecond: 500})
			c.must(err)
		})
		c.round("ingest", "a power loss", func() { c.cutPower(c.receiver) })
		c.finish()

		owners := c.plant()
		c.fallBehind(func() { c.erase(owners) })
		c.reach("fetch")
		c.Nodes[0].Kill()
		c.must(c.receiver.Resume())
		devtest.Eventually(t, func() error {
			return exec.Command(*lethe, "node", "declare-lost", "1", "--yes", "--peers", c.Peers()).Run()
		})
		c.expectSaved()
		c.plant()
	})
	t.Run("of the disk", func(t *testing.T) {
		c := startCopying(t, dev.Config{Shards: 2})
		c.fillMixed()
		for _, stage := range []string{"fetch", "switch", "ingest"} {
			c.round(stage, "a full disk", func() { c.fillDisk(c.receiver) })
		}
		c.round("fetch", "a disk that stands still", func() {
			c.run("fsfreeze", "--freeze", c.receiver.Dir)
			c.must(c.receiver.Resume())
			time.Sleep(12 * time.Second)
			c.run("fsfreeze", "--unfreeze", c.receiver.Dir)
		})
		c.round("fetch", "a slow disk", func() {
			lift := c.confine("blkio", c.receiver).limitWrites(c.receiver.Dir, 50)
			c.must(c.receiver.Resume())
			time.Sleep(20 * time.Second)
			lift()
		})
		c.finish()
	})
}

// fillDisk has another program take all of a paused node's disk for a while. The node may stop, if it says why.
func (c *copying) fillDisk(node *dev.Process) {
	other, err := os.Create(filepath.Join(node.Dir, "other"))
	c.must(err)
	for size, step := int64(0), int64(64<<20); step >= 4096; {
		if unix.Fallocate(int(other.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	c.must(node.Resume())
	time.Sleep(4 * time.Second)
	if !node.Running() && !strings.Contains(node.Output(), "the disk is full") {
		c.Errorf("it has stopped for another cause: %v", node.Err())
	}
	c.Logf("On the full disk: %v", node.Err())
	c.must(errors.Join(other.Close(), os.Remove(other.Name())))
}

var released = flag.String("released", "", "a binary of store version 2, from .ci/released")

// A node joins, and another is drained, while the rows of version 2 are being packed.
func TestCopiesOfShardsThatAreBeingConverted(t *testing.T) {
	if *released == "" {
		t.Skip("it needs -released")
	}
	const owners, records = 1500, 200
	c := &copying{cluster: newCluster(t)}
	c.Cluster = devtest.Start(t, dev.Config{Binary: *released, Dir: c.dir, Shards: 2, Gateways: 1, Lease: 3 * time.Second, SharedWitnesses: true,
		NodeArgs: func(wire.NodeID) []string { return []string{"--memory-mb=1024"} }})
	c.run(*released, "bench", "--endpoint", c.Endpoint(), fmt.Sprint("--owners=", owners), fmt.Sprint("--records=", records), "--concurrency=2", "--puts=0", "--warmup=0s", "--duration=1s")
	c.must(c.Gateways[0].Stop())
	c.Gateways = nil
	for _, node := range c.Nodes {
		node.Kill()
		node.Argv = slices.Concat([]string{*lethe}, node.Argv[1:], []string{"--memory-mb=256", "--purge-within=24s", "--digest-every=10s"})
	}
	c.must(c.Start(devtest.Context(t)))
	c.memories = c.dial()
	status := func(holds func(*client.Status) bool) {
		devtest.Eventually(t, func() error {
			status, err := c.memories.Status(c.Context())
			if err == nil && !holds(status) {
				_, err = c.memories.RaiseFloor(c.Context(), client.StoreFleet, memory.PlainVersion, true)
				return errors.Join(err, fmt.Errorf("the status is %+v", status))
			}
			return err
		})
	}
	converting := func(status *client.Status) bool {
		return slices.ContainsFunc(status.Shards, func(s wire.ShardStatus) bool { return s.Converting })
	}
	status(func(status *client.Status) bool { return status.Floors.Store == memory.PlainVersion })
	c.users = startUsers(t, c.memories, 24, 20*time.Millisecond)
	erased := c.plant()

	newcomer, err := c.Spare(4)
	c.must(err)
	newcomer.Argv = slices.Concat([]string{*lethe}, newcomer.Argv[1:], []string{"--purge-within=24s", "--digest-every=10s"})
	c.must(c.Admit(devtest.Context(t), newcomer))
	_, err = c.memories.DrainNode(c.Context(), 3)
	c.must(err)
	c.erase(erased)
	c.receiver = newcomer
	devtest.Eventually(t, func() error {
		if !c.logged("installing a snapshot") {
			return errors.Join(newcomer.Err(), errors.New("no copy has come"))
		}
		return nil
	})
	newcomer.Kill()
	c.must(newcomer.Start())
	status(converting) // or this shows nothing
	status(func(status *client.Status) bool { return !converting(status) })
	c.expectPurged(erased)
	c.finish()

	c.must(c.Nodes[0].Stop())
	rows := 0
	for owner, err := range c.memories.AllOwners(c.Context()) {
		if c.must(err); strings.HasPrefix(owner, "user") || strings.HasPrefix(owner, "erased") {
			continue
		}
		for row, err := range c.memories.All(c.Context(), client.ListRequest{Owner: owner, Limit: records}) {
			if c.must(err); rows%50 == 0 {
				got, err := c.memories.Get(c.Context(), client.GetRequest{Owner: owner, Namespace: row.Namespace, Key: row.Key})
				if c.must(err); got.Memory == nil || !bytes.Equal(got.Memory.Value, row.Value) {
					t.Fatalf("a get does not find %s/%s", owner, row.Key)
				}
			}
			rows++
		}
	}
	if rows != owners*records {
		t.Errorf("%d rows are left", rows)
	}
}
