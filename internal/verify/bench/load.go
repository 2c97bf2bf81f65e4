package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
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
		if err := b.load(ctx, c, ids, 0); err != nil {
			return err
		}
		begin := func(l *ledger.Ledger, now ledger.Moment) func(ledger.Moment) { return l.BeginErase(last, now) }
		if err := b.judge.erasing(c, begin, func() error { return b.store.Erase(ctx, b.data.name(c, last)) }); err != nil {
			return err
		}
	}
	return nil
}

// load puts records in order, but for those that would expire within a margin.
func (b *Bench) load(ctx context.Context, c collection, ids []ledger.ID, margin time.Duration) error {
	for {
		for len(ids) > 0 && ids[0] >= firstPutID && b.data.putAt(ids[0])+b.data.Lifetime < b.data.now()+margin {
			ids = ids[1:]
		}
		batch := ids[:min(len(ids), batchRecords, batchBytes/b.ValueBytes)]
		if len(batch) == 0 {
			return nil
		}
		switch err := b.loadBatch(ctx, c, batch); {
		case err == nil:
			ids = ids[len(batch):]
		case memory.CodeOf(err) != memory.Overloaded || host.Sleep(ctx, 50*time.Millisecond) != nil: // or nothing was written
			return err
		}
	}
}

func (b *Bench) loadBatch(ctx context.Context, c collection, ids []ledger.ID) error {
	batch := make([]Record, len(ids))
	for i, id := range ids {
		batch[i] = b.data.record(c, id)
	}
	call := ledger.Call{Operation: ledger.Put, Sent: b.data.now(), Shown: make([]ledger.Sighting, 1)}
	revisions, err := b.store.Load(ctx, batch)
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
	return nil
}

// Live returns how many of the bench's records are alive, as far as it knows.
func (b *Bench) Live() (records int) {
	for owner, ofTurns := range b.judge.older(0, 1) {
		records += len(ofTurns) + b.data.sizes[owner]*(len(b.data.namespaces)-b.data.lasting)
	}
	return records
}

// Loaded returns how many records have been loaded.
func (b *Bench) Loaded() int { return int(b.loaded.Load()) }

// pastRounds is how many times the load of the past goes round the owners.
const pastRounds = 16

// LoadPast loads what turns at the Config's rate would have put in the last lifetime,
// less what would expire within a margin. From then on, records expire as fast as such
// turns put them. It goes in the order of time, so that a store's buffers are left
// with the newest records, and its files with owners mixed as turns would mix them.
func (b *Bench) LoadPast(ctx context.Context, margin time.Duration) error {
	d, random := b.data, rand.New(rand.NewPCG(b.Seed, 0))
	at, every := d.now()-d.Lifetime, time.Duration(float64(time.Second)/(b.Rate*float64(b.Puts)))
	for left := time.Duration(pastRounds); left > 0; left-- {
		ids := make([][]ledger.ID, b.Owners)
		for until := at + (d.now()-at)/left; at < until; at += every {
			owner := d.drawOwner(random)
			ids[owner] = append(ids[owner], d.putID(at, 0))
		}
		err := b.eachOwner(ctx, "loading the past", func(ctx context.Context, owner int) error {
			return b.load(ctx, d.collection(owner, 0), ids[owner], margin)
		})
		if err != nil {
			return fmt.Errorf("loading the past: %w", err)
		}
	}
	return nil
}
