package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// survivors is a scene on clusters of its own. Three of five nodes die, so the control
// group and its pulse are gone, while a shard on the other two goes on confirming erases.
type survivors struct {
	*drill
	target  string
	closers []func() error

	old   *client.Client
	acked atomic.Uint64 // the survivor's keys below this are erased, and its epoch is at least this
}

const (
	survivor     = "survivor"
	survivorKeys = 2000
)

// restoreBesideSurvivors returns how many erases the survivors have acknowledged.
func (d *drill) restoreBesideSurvivors(ctx context.Context) (erases uint64, err error) {
	s := &survivors{drill: d, target: d.target() + "-of-survivors"}
	defer func() {
		for _, end := range slices.Backward(s.closers) {
			err = errors.Join(err, end())
		}
	}()
	if err := s.loseMajority(ctx); err != nil {
		return 0, err
	}
	var eraser errgroup.Group
	erasing, stop := context.WithCancel(ctx)
	eraser.Go(func() error { return s.keepErasing(erasing) })
	err = inOrder(ctx, s.rehearse, s.restore)
	stop()
	_ = eraser.Wait() // it ends only so
	return s.acked.Load(), err
}

func (s *survivors) found(ctx context.Context, name string, nodes int) (*dev.Cluster, *client.Client, error) {
	cluster, err := dev.New(dev.Config{
		Binary: s.Binary, Dir: filepath.Join(s.dir, name), Nodes: nodes, Shards: 1,
		NodeArgs: func(wire.NodeID) []string { return []string{"--memory-mb=256"} },
	})
	if err != nil {
		return nil, nil, err
	}
	s.closers = append(s.closers, cluster.Close)
	if err := patiently(ctx, cluster.Start); err != nil {
		return nil, nil, err
	}
	c, err := dial(ctx, client.Options{Nodes: cluster.Addresses()})
	if err == nil {
		s.closers = append(s.closers, func() error { c.Close(); return nil })
	}
	return cluster, c, err
}

func (s *survivors) loseMajority(ctx context.Context) error {
	cluster, old, err := s.found(ctx, "survivors", 5)
	if err != nil {
		return err
	}
	s.old = old
	var puts errgroup.Group
	puts.SetLimit(clerkCalls)
	for i := range survivorKeys {
		puts.Go(func() error {
			return await(ctx, "a put", func() error {
				_, err := old.Put(ctx, client.PutRequest{Owner: survivor, Key: fmt.Sprint(i), Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}})
				return err
			})
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	if _, err := old.SetBackupTarget(ctx, client.BackupTarget{Location: s.target}); err != nil {
		return err
	}
	if _, err := awaitBackups(ctx, old, "the survivors' backup", lastIsComplete); err != nil {
		return err
	}
	status, err := old.Status(ctx)
	if err != nil {
		return err
	}
	return kill(slices.DeleteFunc(slices.Clone(cluster.Nodes), func(p *dev.Process) bool { return slices.Contains(status.Shards[0].Replicas[:2], p.ID) })...)
}

func (s *survivors) keepErasing(ctx context.Context) error {
	for {
		next := s.acked.Load()
		if _, err := s.old.EraseKey(ctx, client.EraseKeyRequest{Owner: survivor, Key: fmt.Sprint(next)}); err == nil {
			s.acked.Add(1)
		}
		if err := host.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}

// confirming waits for an erase that began after it did.
func (s *survivors) confirming(ctx context.Context, when string) error {
	before := s.acked.Load()
	return await(ctx, "survivors to confirm an erase "+when, func() error {
		if s.acked.Load() < before+2 {
			return errors.New("they confirm none")
		}
		return nil
	})
}

func (s *survivors) rehearse(ctx context.Context) error {
	_, c, err := s.found(ctx, "rehearsal", 1)
	if err != nil {
		return err
	}
	if _, err := mustRestore(ctx, c, s.target, client.RestoreOptions{Rehearsal: true}); err != nil {
		return err
	}
	return s.confirming(ctx, "after a rehearsal")
}

func (s *survivors) restore(ctx context.Context) error {
	_, successor, err := s.found(ctx, "successor", 1)
	if err != nil {
		return err
	}
	// That there is no such backup shows only once the target has been claimed.
	if _, err := refuseRestore(ctx, successor, s.target, client.RestoreOptions{Backup: time.Unix(1, 0)}, "manifest is missing"); err != nil {
		return err
	}
	if err := s.confirming(ctx, "after a refused restore"); err != nil {
		return err
	}
	if _, err := mustRestore(ctx, successor, s.target, client.RestoreOptions{}); err != nil {
		return err
	}
	if _, err := s.old.EraseKey(ctx, client.EraseKeyRequest{Owner: survivor, Key: "late"}); err == nil {
		return errors.New("survivors confirm an erase after the restore")
	}
	acked, back := s.acked.Load(), 0
	for i := range acked {
		got, err := successor.Get(ctx, client.GetRequest{Owner: survivor, Key: fmt.Sprint(i)})
		switch {
		case err != nil:
			return err
		case got.Memory != nil, i >= got.Epoch:
			back++
		}
	}
	if back > 0 {
		return fmt.Errorf("the restore has undone %d of the %d erases that survivors acknowledged", back, acked)
	}
	return nil
}
