package client

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/session/feed"
	"github.com/lanternway/lethe/internal/wire"
)

// Reference gives the erases of a call a text of up to 128 bytes, such as a ticket's number. Erasures
// shows it, and no erase removes it, so it should name nobody.
func Reference(text string) CallOption {
	return func(r *session.Request) {
		for i := range r.Ops {
			if op := &r.Ops[i]; op.Kind.Erases() && text != "" {
				op.Reference = &text
			}
		}
	}
}

// An EraseScope says how much of an owner an erase was aimed at.
type EraseScope = wire.EraseScope

// The scopes.
const (
	OwnerScope     = wire.OwnerScope
	NamespaceScope = wire.NamespaceScope
	KeyScope       = wire.KeyScope
	NoScope        = wire.NoScope // a re-key had left the owner's name to nobody, so nothing went
)

// An Erasure tells of one erase. It holds no name.
type Erasure struct {
	OwnerID   OwnerID
	Scope     EraseScope
	Epoch     uint64 // the owner's after it: it can cover only what was read at a lower one
	ErasedAt  time.Time
	Reference string
	KeyID     string // of the API key that erased; empty if none was needed
	Receipt   string // the one that the erase returned
}

// An ErasuresRequest reads the feed of erases.
type ErasuresRequest struct {
	Cursor string        // from the previous page; empty begins 30 days ago
	Limit  int           // 100 if zero; at most MaxLimit
	Wait   time.Duration // for an erase, if there is none yet
}

// An ErasuresResult is one page, oldest first. One that is shorter than its limit has
// reached every erase that was acknowledged before the call.
type ErasuresResult struct {
	Erasures []Erasure // never nil
	Cursor   string    // never empty
}

// A waiting follower polls five times a second, and asks at most a thousand shards a second.
const (
	leastPollGap    = 200 * time.Millisecond
	pollGapPerShard = time.Millisecond
	shardsAtOnce    = 64
)

// Erasures reads the feed of all owners' erases. Whoever goes on from each page's Cursor sees every
// acknowledged erase. Where that cannot hold, as after a restore or a repair, the cursor gets
// ErrCursorLost. It needs every shard, and a key that is not confined.
func (c *Client) Erasures(ctx context.Context, r ErasuresRequest) (ErasuresResult, error) {
	from, refusal := feed.Parse(r.Cursor, c.link.session.Map().Cluster(), c.link.session.Now())
	switch {
	case refusal != nil:
		return ErasuresResult{}, refusal
	case r.Limit < 0 || r.Limit > MaxLimit:
		return ErasuresResult{}, memory.Errorf(ErrInvalidRequest, "limit must be from 1 to %d", MaxLimit)
	case r.Wait < 0:
		return ErasuresResult{}, memory.Errorf(ErrInvalidRequest, "wait must not be negative")
	}
	for began := host.Elapsed(); ; {
		shards := c.link.session.Map().Shards
		page := feed.NewPage(shards, from, cmp.Or(r.Limit, 100))
		if err := c.fillPage(ctx, page); err != nil {
			return ErasuresResult{}, err
		}
		entries, end := page.Result()
		left := r.Wait - (host.Elapsed() - began)
		if len(entries) > 0 || left <= 0 {
			return erasuresResult(entries, end, c.link.session.Map().Hasher), nil
		}
		select {
		case <-ctx.Done(): // the next poll says so
		case <-time.After(min(left, max(leastPollGap, time.Duration(len(shards))*pollGapPerShard))):
		}
	}
}

func (c *Client) fillPage(ctx context.Context, page *feed.Page) error {
	for questions := page.Questions(); len(questions) > 0; questions = page.Questions() {
		reports := make([]wire.Erasures, len(questions))
		round, ctx := errgroup.WithContext(ctx)
		round.SetLimit(shardsAtOnce)
		for i := range questions {
			round.Go(func() (err error) {
				reports[i], err = one(ctx, c, operation{Op: questions[i]}, nil, func(a answer) (report wire.Erasures, err error) {
					err = codec.Decode(a.Report, &report)
					return report, err
				})
				return err
			})
		}
		if err := round.Wait(); err != nil {
			return err
		}
		for i := range questions {
			if err := page.Answer(&questions[i], &reports[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func erasuresResult(entries []wire.Erasure, end feed.Cursor, sealer memory.Hasher) ErasuresResult {
	result := ErasuresResult{make([]Erasure, len(entries)), end.String()}
	for i, e := range entries {
		r := receipt{place: e.ID.Place, epoch: e.ID.Epoch, at: e.ID.Time}
		result.Erasures[i] = Erasure{r.place, e.Scope, r.epoch, r.at.UTC(), e.Reference, string(e.Key), r.sealed(sealer)}
	}
	return result
}
