package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/edge/api"
)

func TestARefusalAndItsLogLineShareARequestID(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	options := Options{Logger: slog.New(slog.NewJSONHandler(&log, nil))}
	unconnected := &gateway{Options: options, guard: newGuard(options), metrics: newMetrics()}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for given, kept := range map[string]bool{`turn "7"`: true, "": false, "a\x1bb": false, strings.Repeat("x", maxRequestIDBytes+1): false} {
		log.Reset()
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1/readyz", nil)
		r.Header.Set(api.HeaderRequestID, given)
		unconnected.ServeHTTP(w, r)
		id := gjson.Get(w.Body.String(), "error.request_id").Str
		if id == "" || (id == given) != kept || id != w.Header().Get(api.HeaderRequestID) || id != gjson.Get(log.String(), "request_id").Str {
			t.Errorf("%q got %v %s, and logged %s", given, w.Header(), w.Body, log.String())
		}
	}
}

func TestAFloodOfTroublesIsRationed(t *testing.T) {
	var ration troubles
	lines := 0
	for ms := range 3000 {
		if ration.allow(time.Duration(ms) * time.Millisecond) {
			lines++
		}
	}
	if lines != 3*troublesASecond {
		t.Errorf("%d lines in 3 s", lines)
	}
}
