package embed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// ask makes one request.
func (e *Endpoint) ask(ctx context.Context, texts []string) ([][]float32, error) {
	body, err := json.Marshal(map[string]any{"model": e.model, "input": texts})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if e.key != "" {
		request.Header.Set("Authorization", "Bearer "+e.key)
	}
	response, err := e.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, e.refusal(response)
	}
	return e.decode(io.LimitReader(response.Body, maxReplyBytes), len(texts))
}

// tooMuch is the status of a refusal that a smaller request may escape.
type tooMuch string

func (t tooMuch) Error() string { return string(t) }

// ofLength tells a 500 for a text past the model's context, as llama.cpp and Ollama give, from an outage.
var ofLength = regexp.MustCompile(`(?i)too (large|long)|context (length|size)`)

// ofNoNumber tells a 500 for a text whose embedding is not a number, which Ollama cannot write as JSON.
var ofNoNumber = regexp.MustCompile(`\bNaN\b|unsupported value: [+-]?Inf`)

var errNoNumber = errors.New("its model gives no numbers")

// refusal does not pass the body on, which may quote the key.
func (e *Endpoint) refusal(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	lasting := func(flags string) error {
		return memory.Errorf(memory.InvalidRequest, "the gateway's embedding endpoint answered %s; check its %s, or give an embedding", response.Status, flags)
	}
	switch status := response.StatusCode; {
	case status == http.StatusBadRequest, status == http.StatusRequestEntityTooLarge, status == http.StatusUnprocessableEntity,
		status == http.StatusInternalServerError && ofLength.Match(body):
		return tooMuch(response.Status)
	case status == http.StatusInternalServerError && ofNoNumber.Match(body):
		return errNoNumber
	case status >= http.StatusInternalServerError, status == http.StatusTooManyRequests, status == http.StatusRequestTimeout, status == http.StatusConflict:
		if e.rest.begin(response.Header.Get("Retry-After")) {
			return errResting
		}
		return errors.New(response.Status)
	case status == http.StatusUnauthorized, status == http.StatusPaymentRequired, status == http.StatusForbidden:
		return lasting("LETHE_EMBED_API_KEY")
	}
	return lasting("--embed-url and --embed-model")
}

var errNotOneEach = errors.New("its reply does not have one embedding for each text")

func (e *Endpoint) decode(body io.Reader, count int) ([][]float32, error) {
	var reply struct {
		Data []item `json:"data"`
	}
	if err := json.NewDecoder(body).Decode(&reply); err != nil {
		return nil, fmt.Errorf("its reply: %w", err)
	}
	if len(reply.Data) != count {
		return nil, errNotOneEach
	}
	// Without indexes, the order counts.
	indexed := slices.ContainsFunc(reply.Data, func(it item) bool { return it.Index != 0 })
	slices.SortStableFunc(reply.Data, func(a, b item) int { return a.Index - b.Index })
	embeddings := make([][]float32, count)
	for i, it := range reply.Data {
		if indexed && it.Index != i || len(it.Embedding) == 0 {
			return nil, errNotOneEach
		}
		e.dimensions.Store(int64(len(it.Embedding)))
		if !slices.ContainsFunc(it.Embedding, func(x float32) bool { return x != 0 }) {
			continue // some models give zeros for a text that they know nothing of
		}
		if memory.VectorOf(it.Embedding).Check() != nil {
			return nil, errNotOneEach
		}
		embeddings[i] = it.Embedding
	}
	return embeddings, nil
}

type item struct {
	Index     int       `json:"index"`
	Embedding []float32 `json:"embedding"`
}
