package main

import (
	"context"
	"math/rand/v2"

	"github.com/lanternway/lethe/internal/bench"
)

// A crowd is Lethe through many clients, which share nothing but the driver's
// cores. Each call goes through any of them, as a fleet's would.
type crowd struct {
	*lethe
	clients [64]*bench.Native
}

func startCrowd(ctx context.Context, s *servers) (bench.Store, error) {
	l, err := startCluster(ctx, s, 0, false)
	c := &crowd{lethe: l}
	for i := 0; i < len(c.clients) && err == nil; i++ {
		c.clients[i] = &bench.Native{Version: benchVersion}
		c.clients[i].Client, err = l.dial(ctx, benchVersion)
	}
	return c, err
}

func (c *crowd) any() *bench.Native { return c.clients[rand.IntN(len(c.clients))] }

func (c *crowd) Put(ctx context.Context, r bench.Record) (uint64, error) { return c.any().Put(ctx, r) }

func (c *crowd) Get(ctx context.Context, n bench.Name) (bench.Record, bool, error) {
	return c.any().Get(ctx, n)
}

func (c *crowd) List(ctx context.Context, owner string, namespace []string, limit int, page []bench.Record) ([]bench.Record, error) {
	return c.any().List(ctx, owner, namespace, limit, page)
}
