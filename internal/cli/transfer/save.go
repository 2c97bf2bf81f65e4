package transfer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// patience is how long a batch waits for a cluster in trouble. It is well
	// within the time for which the cluster remembers an idempotency key.
	patience   = time.Minute
	retryPause = 500 * time.Millisecond
)

// save sends one owner's lines in order. A batch is atomic, so one bad line
// fails it; batches then shrink until that line stands alone, and grow again.
func (im *Importer) save(ctx context.Context, lines []*api.Line) error {
	for most := batchLines; len(lines) > 0; {
		batch := nextBatch(lines, most)
		verdicts, err := im.send(ctx, batch)
		refusal, _ := errors.AsType[*memory.Error](err)
		switch {
		case err == nil:
			im.count(verdicts)
			lines, most = lines[len(batch):], min(2*most, batchLines)
		case refusal == nil || !aboutLine(refusal.Code):
			return fmt.Errorf("stopped at line %d: %w", batch[0].Number, err)
		case len(batch) > 1:
			most = len(batch) / 2
		default:
			im.refuse(lines[0], refusal)
			lines = lines[1:]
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
		memory.NameRetired, memory.RecentlyErased, memory.Conflict, memory.NotFound,
	}, code)
}

// send returns a verdict for each line.
func (im *Importer) send(ctx context.Context, lines []*api.Line) ([]wire.Verdict, error) {
	body := &api.Import{Owner: lines[0].Put.Owner}
	for _, line := range lines {
		body.Lines = append(body.Lines, line.Put)
		body.Lines[len(body.Lines)-1].Owner = ""
		if origin := line.Put.Origin; origin != nil && (len(origin.Clusters) == 0 || origin.Clusters[0].String() != im.cluster) {
			body.File, body.SameNames = im.File, im.SameNames
			im.needsName.CompareAndSwap(false, origin.Layout == memory.Hash{})
		}
	}
	var reply api.Results[api.Judged]
	if err := im.post(ctx, api.PathImport, body, &reply); err != nil {
		return nil, err
	}
	verdicts := make([]wire.Verdict, len(reply.Results))
	for i, result := range reply.Results {
		verdicts[i] = result.Verdict
	}
	return verdicts, nil
}

// post repeats a request, under one idempotency key, until it has an answer.
func (im *Importer) post(ctx context.Context, path string, body, reply any) error {
	request := remote.Request{Path: path, Body: body, IdempotencyKey: rand.Text()}
	for start := time.Now(); ; {
		err := im.Gateway.Send(ctx, request, func(data []byte) error { return json.Unmarshal(data, reply) })
		if !remote.Passing(err) || time.Since(start) > patience {
			return err
		}
		request.InDoubt = request.InDoubt || memory.CodeOf(err) == memory.OutcomeUnknown
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
