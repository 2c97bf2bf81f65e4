package remote

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// stamp gives a write that is made for another process a not-after time, counted from
// its arrival here. This machine's wall clock may be anything, so it asks for the cluster's.
func (g *Gateway) stamp(ctx context.Context, req *Request) error {
	relayed, ok := arrival.From(ctx)
	if !ok || !req.writes() {
		return nil
	}
	ready, err := g.exchange(ctx, Request{Path: "/readyz"}, 0)
	if err != nil {
		return err
	}
	waited := host.Elapsed() - relayed.Start()
	req.notAfter = ready.date.Add(wire.DefaultNotAfter - waited).UTC().Format(time.RFC3339Nano)
	return nil
}
