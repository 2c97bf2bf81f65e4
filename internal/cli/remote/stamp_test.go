package remote

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

func TestARelayedWriteIsStampedOnTheClustersClock(t *testing.T) {
	t.Run("beside a proxy's date", func(t *testing.T) { stampsByHeader(t, api.HeaderDate) })
	t.Run("of an older gateway", func(t *testing.T) { stampsByHeader(t, "Date") })
}

func stampsByHeader(t *testing.T, header string) {
	present, stamps := time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC), make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(header, present.Format(http.TimeFormat))
		w.Header().Set("Content-Type", "application/json")
		if r.URL.Path == api.PathPut {
			stamps <- r.Header.Get(api.HeaderNotAfter)
		}
	}))
	defer server.Close()
	g, err := New(Options{Endpoint: server.URL, Version: 1})
	if err != nil {
		t.Fatal(err)
	}
	began := host.Elapsed()
	ctx := arrival.With(t.Context(), arrival.Request{Arrived: began - time.Hour})
	if err := g.Send(ctx, Request{Path: api.PathPut, Body: new(api.Put)}, func([]byte) error { return nil }); err != nil {
		t.Fatal(err)
	}
	latest := present.Add(wire.DefaultNotAfter - time.Hour)
	if stamp, err := time.Parse(time.RFC3339, <-stamps); err != nil || stamp.After(latest) || latest.Sub(stamp) > host.Elapsed()-began {
		t.Errorf("the stamp is %s (%v), want %s", stamp, err, latest)
	}
}
