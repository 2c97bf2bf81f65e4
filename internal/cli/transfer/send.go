package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
)

const (
	// patience is how long a batch waits for a cluster in trouble. It is well
	// within the time for which the cluster remembers an idempotency key.
	patience                 = time.Minute
	firstPause, longestPause = 100 * time.Millisecond, 500 * time.Millisecond
)

// A batch is some of one owner's lines on their way.
type batch struct {
	lines      []*input
	key, after string // its idempotency key, and that of any batch without which it must not apply
	cancel     func()

	done    chan struct{}
	results []api.Judged
	err     error
}

// launch waits only for room, so that batches take that in their order.
func (im *Importer) launch(ctx context.Context, lines []*input, after string) *batch {
	ctx, cancel := context.WithCancel(ctx)
	b := &batch{lines: lines, key: rand.Text(), after: after, cancel: cancel, done: make(chan struct{})}
	room := min(int64(len(lines))+weight(lines...)/(8<<10), linesUnderWay) // a long line counts as several
	b.err = im.underWay.Acquire(ctx, room)
	go func() {
		defer close(b.done)
		defer cancel()
		if b.err == nil {
			defer im.underWay.Release(room)
			b.results, b.err = im.send(ctx, b)
		}
	}()
	return b
}

func (im *Importer) send(ctx context.Context, b *batch) ([]api.Judged, error) {
	body := &api.RawImport{Owner: b.lines[0].owner, Lines: make([]json.RawMessage, len(b.lines)), After: b.after, MayRevive: im.MayRevive}
	for i, line := range b.lines {
		var err *memory.Error
		if body.Lines[i], err = line.ToSend(); err != nil {
			return nil, err
		}
		if line.foreign {
			body.File, body.SameNames = cmp.Or(line.file, body.File), im.SameNames
		}
	}
	var reply api.Results[api.Judged]
	err := repeat(ctx, func(inDoubt bool) error {
		request := remote.Request{Path: api.PathImport, Body: body, IdempotencyKey: b.key, InDoubt: inDoubt}
		return im.Gateway.Send(ctx, request, func(data []byte) error { return json.Unmarshal(data, &reply) })
	})
	if err == nil && len(reply.Results) != len(b.lines) {
		err = fmt.Errorf("%s gave %d verdicts for %d lines", im.Gateway.Endpoint, len(reply.Results), len(b.lines))
	}
	return reply.Results, err
}

// repeat makes attempts at a batch until one has an answer.
//
// A key's rate is no trouble of the cluster's, and is waited out however long that takes: a new import would
// only spend the rate on the same first lines again. A batch in doubt cannot, since its key would be forgotten.
func repeat(ctx context.Context, attempt func(inDoubt bool) error) error {
	giveUpAt, inDoubt := time.Now().Add(patience), false
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := attempt(inDoubt)
		inDoubt = inDoubt || memory.CodeOf(err) == memory.OutcomeUnknown
		wait := pause
		if refusal, _ := errors.AsType[*memory.Error](err); refusal != nil && refusal.Scope == memory.KeyRate && !inDoubt {
			wait += refusal.RetryAfter
			giveUpAt = time.Now().Add(wait + patience)
		}
		if !remote.Passing(err) || time.Now().After(giveUpAt) {
			return err
		}
		if err := host.Sleep(ctx, wait); err != nil {
			return err
		}
	}
}
