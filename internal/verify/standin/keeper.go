package standin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A crew loads, erases and reads back the owners that it judges, so the judge
// knows of every erase before it is sent.

const (
	keeperCalls  = 16 // under way at once
	batchRecords = 200
	batchBytes   = 1 << 20
)

func (c *crew) keepOwners(ctx context.Context, p *plan) (err error) {
	c.scribe = newScribe(p.Population, oldLayout)
	c.releases = [2]*scribe{c.scribe, newScribe(p.Population, newLayout)}
	if c.client, err = c.access.dial(ctx, client.Options{Nodes: p.Nodes}); err != nil {
		return err
	}
	if err := c.load(ctx, p); err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	c.finished.Store(int64(loading))
	if err := c.eraseAsPlanned(ctx); err != nil {
		return fmt.Errorf("erasing: %w", err)
	}
	if err := c.readAllBack(ctx, p); err != nil {
		return fmt.Errorf("reading back: %w", err)
	}
	c.finished.Store(int64(readingBack))
	return nil
}

// caller returns a client at the fleet's version, whose lease ends once it is idle.
func (c *crew) caller() *client.Client { return c.client.As(c.plan.Load().Version, "standin-crew") }

// owners yields a crew's share, largest first, since those take longest.
func (p *plan) owners(yield func(owner int) bool) {
	for owner := p.Owners - 1; owner >= 0; owner-- {
		if owner%p.Crews == p.Crew && !yield(owner) {
			return
		}
	}
}

func (c *crew) load(ctx context.Context, p *plan) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(keeperCalls)
	step := max(min(batchRecords, batchBytes/p.ValueBytes), 1)
	for owner := range p.owners {
		for from, size := 0, p.size(owner); from < size && ctx.Err() == nil; from += step {
			calls.Go(func() error { return c.loadBatch(ctx, owner, ledger.ID(from), min(step, size-from)) })
		}
	}
	return calls.Wait()
}

func (c *crew) loadBatch(ctx context.Context, owner int, from ledger.ID, count int) error {
	puts := make([]client.Operation, count)
	for i := range puts {
		puts[i] = c.scribe.put(owner, from+ledger.ID(i))
	}
	o := observation{Call: ledger.Call{Sent: host.Elapsed()}}
	batch, err := persist(ctx, func() (client.BatchResult, error) {
		return c.caller().Batch(ctx, c.scribe.ownerName(owner), puts, client.IdempotencyKey(fmt.Sprint("load-", from)))
	})
	if !o.end(batch.Validity, err) {
		return err
	}
	o.convert(c.clock.read())
	c.loaded.Add(int64(count))
	c.judge.amend(owner, func(l *ledger.Ledger) (wrong *ledger.Violation) {
		for i := 0; i < count && wrong == nil; i++ {
			wrong = l.Saved(ledger.Sighting{ID: from + ledger.ID(i), Revision: batch.Results[i].Write.Revision}, &o.Call)
		}
		return wrong
	})
	return nil
}

// eraseAsPlanned makes this crew's share of the erases as they fall due, and
// returns when it is time to read back.
func (c *crew) eraseAsPlanned(ctx context.Context) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(keeperCalls)
	for next := 0; c.plan.Load().Stage < readingBack && host.Sleep(ctx, pollEvery) == nil; {
		for p := c.plan.Load(); next < p.ErasesDue; next++ {
			// Half fall on busy owners, where reads will overlap them.
			number, random := next, rand.New(rand.NewPCG(p.Seed, uint64(next)))
			owner := random.IntN(p.Owners)
			if random.IntN(2) == 0 {
				owner = p.drawOwner(random)
			}
			if owner%p.Crews == p.Crew {
				calls.Go(func() error { return c.erase(ctx, number, owner, random) })
			}
		}
	}
	return calls.Wait()
}

// erase goes by the old names and the new in turn. Of every hundred erases, four
// take a namespace and one an owner. The rest take one key, often the newest.
func (c *crew) erase(ctx context.Context, number, owner int, random *rand.Rand) error {
	release, name, once := c.releases[number%2], c.scribe.ownerName(owner), client.IdempotencyKey(fmt.Sprint("erase-", number))
	var send func() (client.EraseResult, error)
	var acknowledge func(moment)
	c.judge.amend(owner, func(l *ledger.Ledger) *ledger.Violation {
		sent := c.clock.read().earliest(host.Elapsed())
		if share := number % 100; share < 5 && !c.scribe.isGiant(owner) {
			acknowledge = l.BeginWipe(sent)
			send = func() (client.EraseResult, error) {
				if share == 0 {
					return c.caller().ClearOwner(ctx, name, once)
				}
				result, err := c.caller().EraseNamespace(ctx, name, release.covering(), once)
				if errors.Is(err, client.ErrConflict) && number%2 == 1 { // the rollback has given the new namespace two meanings
					return c.caller().EraseNamespace(ctx, name, c.scribe.covering(), client.IdempotencyKey(fmt.Sprint("erase-old-", number)))
				}
				return result, err
			}
		} else {
			id := l.Pick(random.Uint64())
			// Half aim at records that the re-key moves, however few those are.
			for tries := 4 * c.scribe.RekeyOneIn * (number / 2 % 2); tries > 0 && release.layoutOf(id) != &release.moving; tries-- {
				id = l.Pick(random.Uint64())
			}
			names := release.layoutOf(id)
			acknowledge = l.BeginErase(id, sent)
			send = func() (client.EraseResult, error) {
				return c.caller().EraseKey(ctx, client.EraseKeyRequest{Owner: name, Namespace: names.namespace, Key: names.key(id)}, once)
			}
		}
		return nil
	})
	if _, err := persist(ctx, send); err != nil {
		return err
	}
	acknowledged := c.clock.read().latest(host.Elapsed())
	c.judge.amend(owner, func(*ledger.Ledger) *ledger.Violation {
		acknowledge(acknowledged)
		return nil
	})
	c.erased.Add(1)
	return nil
}

func (c *crew) readAllBack(ctx context.Context, p *plan) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(keeperCalls)
	for owner := range p.owners {
		calls.Go(func() error { return c.readOwnerBack(ctx, owner) })
	}
	return calls.Wait()
}

// readOwnerBack judges all that an owner has, in any namespace, once all is quiet.
func (c *crew) readOwnerBack(ctx context.Context, owner int) error {
	request := client.ListRequest{Owner: c.scribe.ownerName(owner), Limit: client.MaxLimit}
	for below := uint64(ledger.FromTheTop); ; {
		o := observation{Call: ledger.Call{Sent: host.Elapsed()}, Owner: owner}
		page, err := persist(ctx, func() (client.ListResult, error) { return c.caller().List(ctx, request) })
		if !o.end(page.Validity, err) {
			return err
		}
		o.convert(c.clock.read())
		c.scribe.note(&o, page.Memories...)
		o.More, request.Cursor = page.Cursor != "", page.Cursor
		c.judge.amend(owner, func(l *ledger.Ledger) *ledger.Violation { return finalPage(l, &o, below, c.plan.Load().RolledBack) })
		c.readBack.Add(int64(len(o.Shown)))
		if !o.More {
			return nil
		}
		if len(o.Shown) > 0 {
			below = o.Shown[len(o.Shown)-1].Revision
		}
	}
}

// finalPage judges a page of the read-back. What is amiss by now is no stale
// read: a record was lost, or the rollback brought one back.
func finalPage(l *ledger.Ledger, o *observation, below uint64, rolledBack bool) *ledger.Violation {
	wrong := l.Listed(&o.Call, below)
	switch {
	case wrong == nil:
		return nil
	case wrong.Promise != 2:
		return ledger.Broken(1, "at the end, %s", wrong.What)
	case rolledBack:
		return ledger.Broken(5, "after the rollback, %s", wrong.What)
	}
	return wrong
}
