package gateway

import (
	"net/http"
	"testing"
	"unicode/utf8"

	"github.com/lanternway/lethe/client"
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
