package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

// No header gets a caller a version above the gateway's, or a validity beyond the limit.
func FuzzHeaders(f *testing.F) {
	f.Add("2", "50", "2030-01-01T00:00:00Z", "worker")
	f.Add("4294967295", "4294967295", "9999-12-31T23:59:59+23:59", "é")
	g := new(gateway)
	g.Version = 3
	f.Fuzz(func(t *testing.T, version, validFor, notAfter, text string) {
		h, err := g.readHeaders(&http.Request{Header: http.Header{
			api.HeaderVersion: {version}, api.HeaderValidFor: {validFor}, api.HeaderNotAfter: {notAfter},
			api.HeaderProcess: {text}, api.HeaderIdempotencyKey: {text},
		}})
		if err == nil && (h.version < 1 || h.version > g.Version || h.validFor <= 0 || h.validFor > client.MaxValidity || !utf8.ValidString(h.process)) {
			t.Errorf("accepted %+v", h)
		}
	})
}

func TestANotAfterTimeTakesTheFormsOfEveryTime(t *testing.T) {
	for _, text := range []string{"2030-01-01T02:00:00+0200", "2030-01-01 00:00:00z", "2030-01-01T01:00:00+01"} {
		h, err := new(gateway).readHeaders(&http.Request{Header: http.Header{api.HeaderNotAfter: {text}}})
		if err != nil || !h.notAfter.Equal(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)) {
			t.Errorf("%s gave %s and %v", text, h.notAfter, err)
		}
	}
}

func TestAnOwnerInLatin1IsRefusedByItsHeader(t *testing.T) {
	t.Parallel()
	c := serve(t, Options{Nodes: devtest.Start(t, dev.Config{Nodes: 1}).Addresses()})
	for owner, status := range map[string]int{"caf\xe9": 400, "café": 200} {
		r := c.do(http.MethodPost, pathMCP, toolCall("list_memories", `{}`), headerOwner+": "+owner, "Content-Type: application/json", "Accept: application/json, text/event-stream")
		if r.status != status || strings.Contains(r.Raw, headerOwner) != (status == 400) || r.Get("result.isError").Bool() {
			t.Errorf("%q got %d %s", owner, r.status, r.Raw)
		}
	}
}

func TestATimeoutIsAnyWholeNumberFrom1(t *testing.T) {
	const most = requestTimeout - 250*time.Millisecond
	huge := strings.Repeat("9", 30)
	for text, want := range map[string]time.Duration{
		"10": 9 * time.Millisecond, "90001": most, "4294967296": most, huge: most,
		"": 0, "0": 0, "-1": 0, "+5": 0, "1.5": 0, huge + "x9": 0,
	} {
		h, err := new(gateway).readHeaders(&http.Request{Header: http.Header{api.HeaderTimeout: {text}}})
		if (err != nil) != (want == 0) || err == nil && h.timeout != want {
			t.Errorf("%q gave %v and %v", text, h.timeout, err)
		}
	}
}
