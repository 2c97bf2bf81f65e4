// Package embed turns texts into embeddings at an OpenAI-compatible endpoint.
package embed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/memory"
)

// MaxTextBytes of a text are embedded. They are fewer than the tokens that OpenAI's models take.
const MaxTextBytes = 8000

const (
	minTextBytes  = 128 // fewer than the tokens that any model takes
	batchSize     = 32  // the most that some servers take by default
	parallel      = 4   // requests for one call
	maxReplyBytes = batchSize * memory.MaxDimensions * 32
	timeout       = 30 * time.Second
	loadTimeout   = 2 * time.Minute

	usualDimensions = 1536 // until the model has answered

	plainText = "hello" // which every sound model embeds
)

// An Endpoint is safe for concurrent use.
type Endpoint struct {
	url, model, key string
	http            *http.Client
	dimensions      atomic.Int64 // of its latest embedding
	lingering       atomic.Bool  // a request has outlived its caller
	rest            rest
}

// New takes a base URL such as https://api.openai.com/v1. The key may be empty.
func New(base, model, key string) (*Endpoint, error) {
	u, err := url.Parse(base)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("it is not a URL such as http://127.0.0.1:11434/v1")
	}
	u.Path = strings.TrimSuffix(strings.TrimRight(u.Path, "/"), "/embeddings") + "/embeddings"
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	// Memories go where the operator said, and are not sent on from there.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Endpoint{url: u.String(), model: model, key: key, http: &http.Client{Transport: transport, CheckRedirect: stay}}, nil
}

// Bytes estimates the size of so many embeddings.
func (e *Endpoint) Bytes(count int) int64 {
	return int64(count) * 4 * cmp.Or(e.dimensions.Load(), usualDimensions)
}

// Model returns the name of the model that it asks for.
func (e *Endpoint) Model() string { return e.model }

// Embed returns an embedding of the beginning of each text, or nil where the model has none. Its error is a refusal.
func (e *Endpoint) Embed(ctx context.Context, texts []string) ([][]float32, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	embeddings := make([][]float32, len(texts))
	for start := 0; start < len(texts); start += batchSize {
		end := min(start+batchSize, len(texts))
		group.Go(func() error { return e.fill(ctx, embeddings[start:end], texts[start:end], MaxTextBytes) })
	}
	err := group.Wait()
	if err != nil && memory.CodeOf(err) == "" {
		if failed, ok := errors.AsType[*url.Error](err); ok {
			err = failed.Err // the URL may hold a secret
		}
		err = memory.Errorf(memory.Unavailable, "the gateway's embedding endpoint failed (%v); try again, or give an embedding", err)
	}
	return embeddings, err
}

// fill halves what the endpoint finds too much: first the batch, and then the one text.
// Endpoints do not tell their limits, and those count in tokens. Halving also finds a text that the model cannot embed.
func (e *Endpoint) fill(ctx context.Context, embeddings [][]float32, texts []string, textBytes int) error {
	input := make([]string, len(texts))
	for i, text := range texts {
		input[i] = strings.ToValidUTF8(text[:min(len(text), textBytes)], "")
	}
	got, err := e.askInTurn(ctx, input)
	refusal, mayTakeLess := errors.AsType[tooMuch](err)
	noNumber := errors.Is(err, errNoNumber)
	switch half := len(texts) / 2; {
	case !mayTakeLess && !noNumber:
		copy(embeddings, got)
		return err
	case half > 0:
		if err := e.fill(ctx, embeddings[:half], texts[:half], textBytes); err != nil {
			return err
		}
		return e.fill(ctx, embeddings[half:], texts[half:], textBytes)
	case noNumber: // the text goes without an embedding, unless the model fails on others too
		_, err := e.askInTurn(ctx, []string{plainText})
		return err
	case len(input[0]) > minTextBytes:
		return e.fill(ctx, embeddings, texts, len(input[0])/2)
	}
	return memory.Errorf(memory.InvalidRequest,
		"the gateway's embedding endpoint refused the text, and not for its length (%v); give an embedding, or check --embed-model", refusal)
}

// askInTurn sends nothing while the endpoint has asked for a rest, and asks again after it.
func (e *Endpoint) askInTurn(ctx context.Context, texts []string) ([][]float32, error) {
	for {
		if rest := e.rest.left(); rest > 0 {
			if deadline, _ := ctx.Deadline(); time.Until(deadline) < rest {
				return nil, fmt.Errorf("it has asked for a rest of another %s", rest.Round(time.Second))
			}
			select {
			case <-time.After(rest):
				continue
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if embeddings, err := e.askPatiently(ctx, texts); !errors.Is(err, errResting) {
			return embeddings, err
		}
	}
}

// askPatiently lets one request at a time outlive its caller. An endpoint that loads its model on
// demand gives up when the request does, so callers in a hurry would never see it loaded.
func (e *Endpoint) askPatiently(ctx context.Context, texts []string) ([][]float32, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	request, end := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
	var embeddings [][]float32
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer end()
		embeddings, err = e.ask(request, texts)
	}()
	select {
	case <-done:
		return embeddings, err
	case <-ctx.Done():
	}
	if e.lingering.CompareAndSwap(false, true) {
		context.AfterFunc(request, func() { e.lingering.Store(false) })
	} else {
		end()
	}
	return nil, ctx.Err()
}
