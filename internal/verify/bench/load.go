package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

const (
	loaders      = 128
	batchRecords = 500
	batchBytes   = 1 << 20
)

func (b *Bench) eachOwner(ctx context.Context, title string, work func(ctx context.Context, owner int) error) error {
	var done atomic.Int64
	defer b.showProgress(func() string { return fmt.Sprintf("%s: %d of %d owners", title, done.Load(), b.Owners) })()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for owner := 0; owner < b.Owners && ctx.Err() == nil; owner++ {
		group.Go(func() error {
			defer done.Add(1)
			return work(ctx, owner)
		})
	}
	return group.Wait()
}

// loadOwner saves one record too many in each namespace and erases the newest, so
// that a store which shows dead records has one to show at the head of every list.
func (b *Bench) loadOwner(ctx context.Context, owner int) error {
	ids := make([]ledger.ID, b.data.sizes[owner]+1)
	for i := range ids {
		ids[i] = ledger.ID(i)
	}
	for namespace := b.data.lasting; namespace < len(b.data.namespaces); namespace++ {
		c, last := b.data.collection(owner, namespace), ids[len(ids)-1]
		if err := b.load(ctx, c, ids); err != nil {
			return err
		}
		begin := func(l *ledger.Ledger, now ledger.Moment) func(ledger.Moment) { return l.BeginErase(last, now) }
		if err := b.judge.erasing(c, begin, func() error { return b.store.Erase(ctx, b.data.name(c, last)) }); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bench) load(ctx context.Context, c collection, ids []ledger.ID) error {
	for ids := range slices.Chunk(ids, min(batchRecords, batchBytes/b.ValueBytes)) {
		batch := make([]Record, len(ids))
		for i, id := range ids {
			batch[i] = b.data.record(c, id)
		}
		call := ledger.Call{Operation: ledger.Put, Sent: b.data.now(), Shown: make([]ledger.Sighting, 1)}
		revisions, err := b.store.Load(ctx, batch)
		for memory.CodeOf(err) == memory.Overloaded && host.Sleep(ctx, 50*time.Millisecond) == nil { // so nothing was written
			revisions, err = b.store.Load(ctx, batch)
		}
		if call.Ended = b.data.now(); err != nil {
			return err
		}
		if len(revisions) != len(batch) {
			return fmt.Errorf("a batch of %d records got %d revisions", len(batch), len(revisions))
		}
		for i, id := range ids {
			if id >= firstPutID { // it stands for a put that was made then
				call.Sent, call.Ended = b.data.putAt(id), b.data.putAt(id)
			}
			call.Shown[0] = ledger.Sighting{ID: id, Revision: revisions[i]}
			b.judge.observe(c, &call)
		}
		b.loaded.Add(int64(len(ids)))
	}
	return nil
}

// Loaded returns how many records have been loaded.
func (b *Bench) Loaded() int { return int(b.loaded.Load()) }

// LoadPast loads what turns at the Config's rate would have put in the last lifetime.
// It must take less than the time allowed, and returns when that is over. From then
// on, records expire as fast as such turns put them.
func (b *Bench) LoadPast(ctx context.Context, allowed time.Duration) error {
	d, random := b.data, rand.New(rand.NewPCG(b.Seed, 0))
	until, ids := d.now()+allowed, make([][]ledger.ID, b.Owners)
	for at := until - d.Lifetime; at < until; at += time.Duration(float64(time.Second) / (b.Rate * float64(b.Puts))) {
		owner := d.drawOwner(random)
		ids[owner] = append(ids[owner], d.putID(at, 0))
	}
	err := b.eachOwner(ctx, "loading the past", func(ctx context.Context, owner int) error {
		return b.load(ctx, d.collection(owner, 0), ids[owner])
	})
	switch {
	case err != nil:
		return fmt.Errorf("loading the past: %w", err)
	case d.now() > until:
		return fmt.Errorf("loading the past took over %v", allowed)
	}
	return host.Sleep(ctx, until-d.now())
}
