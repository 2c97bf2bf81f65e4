package embed

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A model embeds a text as its length, gives no indexes, and knows nothing of "zzz".
// It does so without a socket, so that a test can run on a clock of its own.
type model struct {
	refuses func(w http.ResponseWriter, r *http.Request, texts []string) bool
	calls   atomic.Int64
}

func (m *model) RoundTrip(r *http.Request) (*http.Response, error) {
	m.calls.Add(1)
	var request struct{ Input []string }
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		return nil, err
	}
	w := httptest.NewRecorder()
	if m.refuses != nil && m.refuses(w, r, request.Input) {
		return w.Result(), r.Context().Err()
	}
	var data []any
	for _, text := range request.Input {
		data = append(data, map[string]any{"embedding": []int{len(strings.TrimPrefix(text, "zzz"))}})
	}
	err := json.NewEncoder(w).Encode(map[string]any{"data": data})
	return w.Result(), err
}

func (m *model) endpoint() *Endpoint {
	return &Endpoint{url: "/embeddings", http: &http.Client{Transport: m}}
}

func embeds(t *testing.T, e *Endpoint, texts []string, want ...[]float32) {
	t.Helper()
	if got, err := e.Embed(t.Context(), texts); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestRepliesWithoutIndexesAndWithZerosAreTaken(t *testing.T) {
	embeds(t, new(model).endpoint(), []string{"aaa", "zzz", "a"}, []float32{3}, nil, []float32{1})
}

func TestAReplyWhoseIndexesLeaveATextOutIsRefused(t *testing.T) {
	const reply = `{"data": [{"index": 1, "embedding": [1]}, {"index": 1, "embedding": [2]}]}`
	if got, err := new(Endpoint).decode(strings.NewReader(reply), 2); err == nil {
		t.Errorf("got %v", got)
	}
}

func TestWhatIsTooMuchIsHalved(t *testing.T) {
	for _, status := range []int{400, 413, 422, 500} {
		m := &model{refuses: func(w http.ResponseWriter, _ *http.Request, texts []string) bool {
			over := len(texts) > 10 || slices.ContainsFunc(texts, func(text string) bool { return len(text) > 1000 })
			if over {
				http.Error(w, "the input is too large", status)
			}
			return over
		}}
		texts, want := []string{strings.Repeat("é", 801)}, [][]float32{{800}}
		for n := 990; n <= 1000; n++ {
			texts, want = append(texts, strings.Repeat("a", n)), append(want, []float32{float32(n)})
		}
		embeds(t, m.endpoint(), texts, want...)
	}
}

func TestOneTextThatTheModelCannotEmbedIsNoOutage(t *testing.T) {
	broken := false
	m := &model{refuses: func(w http.ResponseWriter, _ *http.Request, texts []string) bool {
		fails := broken || slices.Contains(texts, "importance of sleep")
		if fails {
			http.Error(w, `{"error": {"message": "failed to encode response: json: unsupported value: NaN"}}`, http.StatusInternalServerError)
		}
		return fails
	}}
	texts := []string{"aaa", "importance of sleep", "a"}
	embeds(t, m.endpoint(), texts, []float32{3}, nil, []float32{1})

	broken = true
	if got, err := m.endpoint().Embed(t.Context(), texts); memory.CodeOf(err) != memory.Unavailable {
		t.Errorf("a model that embeds nothing gave %v and %v", got, err)
	}
}

func TestALastingRefusalIsNoOutage(t *testing.T) {
	for status, want := range map[int]struct {
		code  memory.Code
		hint  string
		calls int64
	}{
		400: {memory.InvalidRequest, "--embed-model", 4},
		401: {memory.InvalidRequest, "LETHE_EMBED_API_KEY", 1},
		404: {memory.InvalidRequest, "--embed-model", 1},
		308: {memory.InvalidRequest, "--embed-url", 1},
		429: {memory.Unavailable, "try again", 1},
		500: {memory.Unavailable, "try again", 1},
	} {
		m := &model{refuses: func(w http.ResponseWriter, _ *http.Request, _ []string) bool {
			http.Error(w, "the secret", status)
			return true
		}}
		_, err := m.endpoint().Embed(t.Context(), []string{strings.Repeat("a", 400), "b"})
		if memory.CodeOf(err) != want.code || !strings.Contains(err.Error(), want.hint) || strings.Contains(err.Error(), "secret") || m.calls.Load() != want.calls {
			t.Errorf("%d gave %v after %d calls", status, err, m.calls.Load())
		}
	}
}

func TestNobodyCallsDuringARest(t *testing.T) {
	for _, retryAfter := range []string{"4", "Sat, 01 Jan 2000 00:00:04 GMT"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			m := &model{refuses: func(w http.ResponseWriter, _ *http.Request, _ []string) bool {
				resting := time.Since(began) < 4*time.Second
				if resting {
					w.Header().Set("Retry-After", retryAfter)
					w.WriteHeader(http.StatusTooManyRequests)
				}
				return resting
			}}
			e := m.endpoint()
			hurried, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := e.Embed(hurried, []string{"a"}); memory.CodeOf(err) != memory.Unavailable || !strings.Contains(err.Error(), "4s") {
				t.Errorf("a caller who cannot wait got %v", err)
			}
			if embeds(t, e, []string{"a"}, []float32{1}); m.calls.Load() != 2 {
				t.Errorf("it was called %d times", m.calls.Load())
			}
		})
	}
}

func TestAModelLoadsThoughItsCallersGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loaded := make(chan struct{})
		var waiting atomic.Int64
		e := (&model{refuses: func(_ http.ResponseWriter, r *http.Request, _ []string) bool {
			waiting.Add(1)
			defer waiting.Add(-1)
			select {
			case <-time.After(18 * time.Second):
				close(loaded)
			case <-loaded:
			case <-r.Context().Done():
			}
			return r.Context().Err() != nil
		}}).endpoint()
		for try := range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err := e.Embed(ctx, []string{"a"})
			cancel()
			if synctest.Wait(); (err == nil) != (try >= 3) || waiting.Load() > 1 {
				t.Errorf("try %d got %v, and left %d requests open", try, err, waiting.Load())
			}
		}
	})
}
