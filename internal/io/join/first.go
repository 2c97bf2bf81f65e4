package join

import (
	"context"
	"encoding/json"
	"time"

	"github.com/lanternway/lethe/internal/io/certs"
	"github.com/lanternway/lethe/internal/io/transport"
	"github.com/lanternway/lethe/internal/wire"
)

// joinFirst waits for as long as the cluster takes to give the node an id. It gives up only
// if it is refused, or if no node has ever answered, which is all that shows of a wrong address.
func (s *Membership) joinFirst(ctx context.Context, cfg Config) error {
	for began, found := time.Now(), false; ; time.Sleep(laterTry) {
		found = found || anyNodeAnswers(ctx, cfg)
		err := s.announce(ctx, cfg, firstTry)
		if !passing(err) || ctx.Err() != nil || !found && time.Since(began)+firstTry >= searchLimit {
			return err
		}
		cfg.Logger.Warn("cannot join the cluster yet", "nodes", cfg.Cluster.Nodes, "cause", err)
	}
}

// anyNodeAnswers counts a refusal too: a node that lacks a majority has no time, and gives no map.
func anyNodeAnswers(ctx context.Context, cfg Config) bool {
	ctx, cancel := transport.WithTimeoutAfterLookup(ctx, laterTry, cfg.Cluster.Nodes...)
	defer cancel()
	bundle, err := certs.Load(cfg.Cluster.TLS)
	if err != nil {
		return false
	}
	pool, answers := transport.NewPool(), make(chan bool, len(cfg.Cluster.Nodes))
	defer pool.Close()
	pool.TLS = bundle.ToNodes()
	for _, address := range cfg.Cluster.Nodes {
		pool.Call(address, wire.JSONFrame(wire.MapFrame, wire.MapRequest{}), func(reply []byte, err error) { answers <- err == nil && json.Valid(reply) })
	}
	for range cfg.Cluster.Nodes {
		select {
		case answered := <-answers:
			if answered {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
	return false
}
