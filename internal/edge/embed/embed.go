// Package embed turns texts into embeddings at an OpenAI-compatible endpoint.
package embed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/base/memory"
)

const (
	maxTextBytes  = 8000 // fewer than the tokens that OpenAI's models take
	batchSize     = 32   // the most that some servers take by default
	parallel      = 4    // requests for one call
	maxReplyBytes = batchSize * memory.MaxDimensions * 32
	timeout       = 30 * time.Second

	usualDimensions = 1536 // until the model has answered
)

// An Endpoint is safe for concurrent use.
type Endpoint struct {
	url, model, key string
	http            *http.Client
	dimensions      atomic.Int64 // of its latest embedding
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

// Embed returns an embedding of the beginning of each text. Its error is a refusal.
func (e *Endpoint) Embed(ctx context.Context, texts []string) ([][]float32, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	embeddings := make([][]float32, len(texts))
	for start := 0; start < len(texts); start += batchSize {
		end := min(start+batchSize, len(texts))
		group.Go(func() error { return e.ask(ctx, texts[start:end], embeddings[start:end]) })
	}
	err := group.Wait()
	if err == nil && len(texts) > 0 {
		e.dimensions.Store(int64(len(embeddings[0])))
	}
	if err != nil && memory.CodeOf(err) == "" {
		if failed, ok := errors.AsType[*url.Error](err); ok {
			err = failed.Err // the URL may hold a secret
		}
		err = memory.Errorf(memory.Unavailable, "the gateway's embedding endpoint failed (%v); try again, or give an embedding", err)
	}
	return embeddings, err
}

func (e *Endpoint) ask(ctx context.Context, texts []string, embeddings [][]float32) error {
	input := make([]string, len(texts))
	for i, text := range texts {
		input[i] = strings.ToValidUTF8(text[:min(len(text), maxTextBytes)], "")
	}
	body, err := json.Marshal(map[string]any{"model": e.model, "input": input})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if e.key != "" {
		request.Header.Set("Authorization", "Bearer "+e.key)
	}
	response, err := e.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// The body of a refusal is not passed on: it may quote the key.
	switch response.StatusCode {
	case http.StatusOK:
		return decode(io.LimitReader(response.Body, maxReplyBytes), embeddings)
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return memory.Errorf(memory.InvalidRequest,
			"the gateway's embedding endpoint refused the text (%s); shorten it, give an embedding, or check --embed-model", response.Status)
	default:
		return errors.New(response.Status)
	}
}

func decode(body io.Reader, embeddings [][]float32) error {
	var reply struct {
		Data []struct {
			Index     int       `json:"index"`
			Embedding []float32 `json:"embedding"`
		} `json:"data"`
	}
	if err := json.NewDecoder(body).Decode(&reply); err != nil {
		return fmt.Errorf("its reply: %w", err)
	}
	for _, item := range reply.Data {
		if 0 <= item.Index && item.Index < len(embeddings) {
			embeddings[item.Index] = item.Embedding
		}
	}
	unusable := func(e []float32) bool { return len(e) == 0 || memory.VectorOf(e).Check() != nil }
	if len(reply.Data) != len(embeddings) || slices.ContainsFunc(embeddings, unusable) {
		return errors.New("its reply does not have one embedding for each text")
	}
	return nil
}
