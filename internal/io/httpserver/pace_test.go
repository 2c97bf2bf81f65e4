package httpserver

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/ration"
)

// A busy machine only makes it take longer.
func TestStrangersReplaceEachOtherAtAPaceOverHTTPS(t *testing.T) {
	const places = 8
	listener, err := arrival.Listen("127.0.0.1:0", host.Elapsed)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	server := New(http.HandlerFunc(echo), places*ration.TLSConnectionBytes, new(tls.Config), slog.New(slog.DiscardHandler))
	serving.Go(func() { server.Serve(t.Context(), listener, func() {}) })
	t.Cleanup(serving.Wait)

	began := host.Elapsed()
	var strangers []line
	for range 3 * places {
		strangers = append(strangers, dial(t, listener.Addr().String()))
	}
	for _, putOut := range strangers[:2*places] {
		putOut.reply(http.MethodGet)
	}
	if took := host.Elapsed() - began; took < ration.Grace {
		t.Errorf("each place has changed hands twice in %v", took)
	}
}
