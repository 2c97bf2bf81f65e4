package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/remote"
)

const (
	// clockSlack is how far the cluster's time may be from Gateway.Date.
	clockSlack = 3 * time.Second
	// patience is how long a batch waits for a cluster in trouble. It is well
	// within the time for which the cluster remembers an idempotency key.
	patience   = time.Minute
	retryPause = 500 * time.Millisecond
)

// save writes one owner's lines in order. A batch is atomic, so one bad line
// fails it; batches then shrink until that line stands alone, and grow again.
func (im *Importer) save(ctx context.Context, lines []*api.Line) error {
	lines = im.skip(lines, &im.counts.Expired, func(p *api.Put) bool { return im.expires(p, -clockSlack) })
	for most := batchLines; len(lines) > 0; {
		batch := nextBatch(lines, most)
		err := im.send(ctx, batch)
		refusal, _ := errors.AsType[*memory.Error](err)
		switch {
		case err == nil:
			im.count(&im.counts.Imported, len(batch))
			lines, most = lines[len(batch):], min(2*most, batchLines)
		case refusal == nil || !aboutLine(refusal.Code):
			return fmt.Errorf("stopped at line %d: %w", batch[0].Number, err)
		case len(batch) > 1:
			most = len(batch) / 2
		default:
			lines = im.passOver(lines, refusal)
		}
	}
	return nil
}

func nextBatch(lines []*api.Line, most int) []*api.Line {
	count := 1
	for size := lines[0].Size; count < min(most, len(lines)) && size+lines[count].Size <= batchBytes; count++ {
		size += lines[count].Size
	}
	return lines[:count]
}

// aboutLine reports whether other lines may fare better than one with this code.
func aboutLine(code memory.Code) bool {
	return slices.Contains([]memory.Code{
		memory.InvalidRequest, memory.ExpiryRequired, memory.TooLarge, memory.RevisionMismatch, memory.StaleEpoch,
		memory.NameRetired, memory.RecentlyErased, memory.NeedsFloor, memory.Conflict, memory.NotFound,
	}, code)
}

// passOver accounts for the first line, which was refused, and returns those
// that are still to be tried.
func (im *Importer) passOver(lines []*api.Line, refusal *memory.Error) []*api.Line {
	switch put := &lines[0].Put; {
	case refusal.Code == memory.StaleEpoch:
		stale := *put.IfEpoch
		return im.skip(lines, &im.counts.Erased, func(p *api.Put) bool { return p.IfEpoch != nil && *p.IfEpoch <= stale })
	case refusal.Code == memory.RevisionMismatch && put.IfRevision == nil:
		im.count(&im.counts.Changed, 1)
	case refusal.Code == memory.InvalidRequest && im.expires(put, clockSlack):
		im.count(&im.counts.Expired, 1)
	default:
		im.refuse(lines[0], refusal)
	}
	return lines[1:]
}

func (im *Importer) skip(lines []*api.Line, counter *int, unwanted func(*api.Put) bool) []*api.Line {
	kept := slices.DeleteFunc(lines, func(line *api.Line) bool { return unwanted(&line.Put) })
	im.count(counter, len(lines)-len(kept))
	return kept
}

// expires goes by the gateway's clock, since this machine's may be far off.
func (im *Importer) expires(put *api.Put, within time.Duration) bool {
	return put.ExpiresAt != nil && put.ExpiresAt.Before(im.Gateway.Date().Add(within))
}

// send repeats a batch, under one idempotency key, until it has an answer.
func (im *Importer) send(ctx context.Context, lines []*api.Line) error {
	batch := &api.Batch{Owner: lines[0].Put.Owner}
	for _, line := range lines {
		put := line.Put
		put.Owner = ""
		batch.Operations = append(batch.Operations, api.Operation{Put: &put})
	}
	request := remote.Request{Path: api.PathBatch, Body: batch, IdempotencyKey: rand.Text()}
	for start := time.Now(); ; {
		err := im.Gateway.Send(ctx, request, func([]byte) error { return nil })
		if !remote.Passing(err) || time.Since(start) > patience {
			return err
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
