package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/edge/embed"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/wire"
)

var errEmbedsTooFast = memory.Errorf(memory.Overloaded,
	"this key has more texts embedded in a second than its rate allows; slow down, give embeddings, or use a key with a higher rate")

// recallAfter is how long a write with an idempotency key waits for its embeddings before it asks
// whether it is a repeat. To ask first would cost every such write a second trip to its shard.
const recallAfter = time.Second

// embedded calls send once each put and search that has text and came without an embedding has
// one, if the operator has named an endpoint. A repeat gets its first result without them.
func embedded[Result any](ctx context.Context, c *call, send func() (Result, error), operations ...api.Operation) (none Result, _ error) {
	texts, targets := c.toEmbed(operations)
	if len(texts) == 0 {
		return send()
	}
	c.embedded = true
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	work := c.startEmbedding(ctx, texts)
	var doubt error
	if c.idempotencyKey != "" && slices.ContainsFunc(operations, api.Operation.Writes) && !work.succeedsWithin(recallAfter) {
		c.onlyRepeat = true
		first, err := send()
		c.onlyRepeat = false
		switch memory.CodeOf(err) {
		case wire.TooLate: // it is no repeat
		case memory.Unavailable, memory.Overloaded, memory.OutcomeUnknown:
			doubt = err
		default:
			return first, err
		}
	}
	if <-work.done; work.err != nil {
		return none, cmp.Or(doubt, work.err)
	}
	for i, target := range targets {
		*target.embedding, *target.model = work.embeddings[i], c.doors.Embedder.Model()
	}
	return send()
}

// An embeddingTarget is where an operation takes a computed embedding.
type embeddingTarget struct {
	embedding *[]float32
	model     *string
}

func (c *call) toEmbed(operations []api.Operation) (texts []string, targets []embeddingTarget) {
	if c.doors.Embedder == nil {
		return nil, nil
	}
	want := func(target embeddingTarget, text string) {
		if strings.TrimSpace(text) != "" {
			texts, targets = append(texts, text), append(targets, target)
		}
	}
	for _, op := range operations {
		switch {
		case op.Put != nil && op.Put.Embedding == nil && len(op.Put.MoreEmbeddings) == 0 && !op.Put.Unindexed() && (op.Put.Embed == nil || *op.Put.Embed):
			if memory.CheckJSON("value", op.Put.Value) != nil {
				return nil, nil // the request will be refused for that
			}
			want(embeddingTarget{&op.Put.Embedding, &op.Put.EmbeddingModel}, textOf(op.Put.Value))
		case op.Search != nil && op.Search.Embedding == nil && (op.Search.Embed == nil || *op.Search.Embed):
			want(embeddingTarget{&op.Search.Embedding, &op.Search.EmbeddingModel}, op.Search.Query)
		}
	}
	return texts, targets
}

// An embedding is under way until done is closed.
type embedding struct {
	done       chan struct{}
	embeddings [][]float32
	err        error
}

func (c *call) startEmbedding(ctx context.Context, texts []string) *embedding {
	work, endpoint := &embedding{done: make(chan struct{})}, c.doors.Embedder
	if !c.awaitEmbeddings(ctx, endpoint.Bytes(len(texts))) {
		work.err = httpserver.ErrNoRoomForBody
	} else if c.caller.Spend(len(texts), host.Elapsed()) != nil {
		work.err = errEmbedsTooFast
	}
	go func() {
		defer close(work.done)
		if work.err == nil {
			work.embeddings, work.err = endpoint.Embed(ctx, texts)
		}
	}()
	return work
}

// embeddingPatience is long, since those ahead may wait so long for the endpoint.
const embeddingPatience = 30 * time.Second

// awaitEmbeddings is for a call that is about to have so many bytes of them computed.
func (c *call) awaitEmbeddings(ctx context.Context, bytes int64) bool {
	c.forEmbeddings.Leave()
	return bytes <= admit.BulkBytes || c.awaitBulk(ctx, c.gates.embeddings, &c.forEmbeddings, min(bytes, api.MaxBodyBytes), embeddingPatience)
}

func (e *embedding) succeedsWithin(patience time.Duration) bool {
	select {
	case <-e.done:
		return e.err == nil
	case <-time.After(patience):
		return false
	}
}

var errReadNotRepeated = memory.Errorf(memory.Unavailable,
	"the batch's writes were applied before, but this read cannot be repeated with them while the embedding endpoint fails; send it alone")

// failUnembedded takes from a batch that was only a repeat the reads that would have ranked otherwise, or renewed.
func (c *call) failUnembedded(operations []api.Operation, results []client.OperationResult) {
	for i := range results {
		if op := operations[i]; c.onlyRepeat && (op.Search != nil && op.Search.Embedding == nil || op.Renews()) {
			results[i] = client.OperationResult{Err: errReadNotRepeated}
		}
	}
}

// textOf returns the strings of a valid value, one on each line, as far as the endpoint gets them. It makes one pass.
func textOf(value []byte) string {
	var lines []string
	rest, size := string(value), 0
	for size <= embed.MaxTextBytes {
		start := strings.IndexByte(rest, '"')
		if start < 0 {
			break
		}
		end := memory.EndOfString(rest, start)
		literal := rest[start:end]
		rest = strings.TrimLeft(rest[end:], " \t\r\n")
		if isFieldName := strings.HasPrefix(rest, ":"); !isFieldName {
			line := gjson.Parse(literal).Str
			lines, size = append(lines, line), size+len(line)+1
		}
	}
	text := strings.Join(lines, "\n")
	return strings.Clone(text[:min(len(text), embed.MaxTextBytes)])
}
