package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/bucket"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/disk/disktest"
	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A stuckTarget takes evidence, but holds on to the objects of a backup.
type stuckTarget struct {
	backup.Bucket
	reached func()
	freed   <-chan struct{}
}

func (s stuckTarget) Swap(name string, old, data []byte) error {
	if strings.HasPrefix(name, "backups/") {
		s.reached()
		<-s.freed
	}
	return s.Bucket.Swap(name, old, data)
}

type noWitness struct{}

func (noWitness) Load() (uint64, bool) { return 0, false }
func (noWitness) Store(uint64)         {}

// A backup's snapshot keeps the tables that it reads from being deleted. The receipt
// must wait for that, while the node goes on serving and syncing.
func TestPurgeWaitsForTheSnapshotOfABackup(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir, target := devtest.Context(t), t.TempDir(), t.TempDir()
	stuck, freed := make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(stuck) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	address := listener.Addr().String()
	store, err := disk.Open(dir, disk.Options{CacheBytes: 8 << 20})
	must(err)
	events, err := loop.New(2)
	must(err)
	defer events.Close()
	m := newMachine(events, store, Faults{}, nil)
	n, err := node.Open(node.Config{
		ID: 1, Founders: []wire.Member{{ID: 1, Address: address}}, Address: address, Shards: 1, LeasePeriod: 10 * time.Second,
		StoreVersion: memory.StoreVersion, PurgeWithin: time.Second, Logger: slog.New(slog.DiscardHandler),
		OpenTarget: func(location string) (backup.Bucket, error) {
			b, err := new(bucket.Cache).Open(location)
			return stuckTarget{b, reached, freed}, err
		},
	}, m, store, noWitness{})
	must(err)
	calls := transport.Serve(listener, n.Handle)
	running, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- m.loop(running, n) }()
	defer calls.Close()
	defer func() { stop(); must(<-stopped) }()

	var c *client.Client
	devtest.Eventually(t, func() error {
		c, err = client.Dial(ctx, client.Options{Nodes: []string{address}})
		return err
	})
	defer c.Close()
	put := func(owner string) {
		_, err := c.Put(ctx, client.PutRequest{Owner: owner, Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{TTL: time.Hour}})
		must(err)
	}
	const owner = "planted-owner"
	traces := func() []string { return disktest.Read(t, dir).Holding(owner) }
	put(owner)
	devtest.Eventually(t, func() error {
		if in := traces(); len(in) == 0 || strings.Contains(strings.Join(in, " "), ".log") {
			return fmt.Errorf("the record is in %v, and not just in tables", in)
		}
		return nil
	})

	_, err = c.SetBackupTarget(ctx, client.BackupTarget{Location: target})
	must(err)
	<-stuck
	erased, err := c.EraseOwner(ctx, owner)
	must(err)
	for range 30 { // three times the period
		put("another")
		status, err := c.Receipt(ctx, erased.Receipt)
		must(err)
		if in := traces(); status.State != client.Erased || len(in) == 0 || status.BackupsUntil.IsZero() {
			t.Fatalf("while the backup runs, the record is in %v and the receipt says %+v", in, status)
		}
		time.Sleep(100 * time.Millisecond)
	}

	close(freed)
	devtest.Eventually(t, func() error {
		status, err := c.Receipt(ctx, erased.Receipt)
		if err == nil && status.State != client.Purged {
			return fmt.Errorf("the receipt says %+v", status)
		}
		return err
	})
	if in := traces(); len(in) > 0 {
		t.Errorf("the receipt says purged, and the record is in %v", in)
	}
}
