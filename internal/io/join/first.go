package join

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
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
		if found, refusal := s.takePlace(ctx, cfg); found || refusal != nil {
			return cmp.Or(refusal, errUnannounced)
		}
		cfg.Logger.Warn("cannot join the cluster yet", "nodes", cfg.Cluster.Nodes, "cause", err)
	}
}

// errUnannounced is for a node that has its place, of which the control group has yet to hear.
var errUnannounced = errors.New("the control group does not answer")

// takePlace is for a node that was given its id, since the control group may be waiting for it.
// Any member's map will do, as it does for a member that has moved.
func (s *Membership) takePlace(ctx context.Context, cfg Config) (found bool, refusal error) {
	if cfg.ID == 0 {
		return false, nil
	}
	var newest *wire.Map
	for _, address := range cfg.Cluster.Nodes {
		asking, cancel := transport.WithTimeoutAfterLookup(ctx, laterTry, address)
		state, err := cfg.Cluster.NodeWithMap(asking, address)
		switch cancel(); {
		case err != nil || state.Map == nil || state.Map.Version == 0:
		case cfg.Cluster.Cluster != "" && cfg.Cluster.Cluster != state.Map.ID():
		case newest != nil && newest.ID() != state.Map.ID():
			return false, nil // one is a stranger
		case newest == nil || newest.Version < state.Map.Version:
			newest = state.Map
		}
	}
	if newest == nil || newest.Member(cfg.ID) == nil || newest.IsLost(cfg.ID) {
		return false, nil
	}
	s.ID, s.Cluster, s.Contacts = cfg.ID, newest.ID(), newest.Members
	return true, s.claimID(ctx, cfg)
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
