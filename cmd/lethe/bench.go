package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/bench"
	"github.com/lanternway/lethe/internal/wire"
)

// BenchCmd is `lethe bench`.
type BenchCmd struct {
	RemoteFlags
	HTTP         bool     `group:"Connection" help:"Make the calls through the gateway, not the Go client."`
	MoreGateways []string `group:"Connection" placeholder:"URL" help:"With --http, spread the calls over these too."`

	Owners     int        `group:"Data" default:"1000" help:"Owners; each run makes new ones."`
	Records    int        `group:"Data" default:"100" help:"Records loaded for each owner."`
	ValueBytes int        `group:"Data" default:"400" help:"The size of each value."`
	Namespace  labelsFlag `group:"Data" default:"bench" placeholder:"A/B" help:"Where the records go (default: ${default})."`
	Skew       float64    `group:"Data" default:"0.99" help:"Zipf's exponent for drawing owners; 0 is uniform."`

	Lists     int `group:"A turn" default:"6" help:"Lists of the newest records."`
	Gets      int `group:"A turn" default:"3" help:"Gets by key."`
	Puts      int `group:"A turn" default:"1" help:"Puts of new records, which live for 24 hours."`
	ListLimit int `group:"A turn" default:"20" help:"Records in each list."`

	Rate        float64       `group:"Load" placeholder:"N" help:"Turns a second, in an open loop (default: a closed loop)."`
	Concurrency int           `group:"Load" placeholder:"N" help:"Turns under way at most (default: 64, or 1024 with --rate)."`
	Warmup      time.Duration `group:"Load" default:"2s" help:"How long to run before measuring."`
	Duration    time.Duration `group:"Load" default:"10s" help:"How long to measure."`

	Rekey     bool     `group:"Re-key" help:"Then, under the same load, re-key the run's records, roll that back, and check every record."`
	Erases    int      `group:"Re-key" default:"1000" help:"Erases to make while rows move there and back."`
	RekeyRate rateFlag `group:"Re-key" placeholder:"N" help:"Rows a second per node, or max."`
}

// Run measures, prints the report, and fails if any answer was wrong.
func (b *BenchCmd) Run(ctx context.Context) error {
	cfg, err := b.config()
	if err != nil {
		return err
	}
	return b.with(func(c console) error {
		store, closeStore, err := b.connect(ctx, c.Gateway)
		if err != nil {
			return err
		}
		defer closeStore()
		report, err := bench.Run(ctx, store, cfg, os.Stderr)
		if b.Rekey && errors.Is(err, context.Canceled) { // only such an interruption has its words printed
			return fmt.Errorf("%w: %w", memory.Errorf(memory.OutcomeUnknown, "a migration may be left open"), err)
		}
		if err != nil {
			return err
		}
		return cmp.Or(c.print(report, report.Print), report.Err())
	})
}

func (b *BenchCmd) config() (bench.Config, error) {
	cfg := bench.Config{
		Data: bench.Data{Owners: b.Owners, Records: b.Records, ValueBytes: b.ValueBytes, Namespace: b.Namespace.labels, Skew: b.Skew, Seed: rand.Uint64N(1 << 48)},
		Load: bench.Load{
			Lists: b.Lists, Gets: b.Gets, Puts: b.Puts, ListLimit: b.ListLimit, Reads: bench.InSequence,
			Rate: b.Rate, Concurrency: cmp.Or(b.Concurrency, 64), Duration: b.Duration,
		},
		Warmup: b.Warmup,
	}
	if b.Rate > 0 {
		cfg.Reads, cfg.Concurrency = bench.AtOnce, cmp.Or(b.Concurrency, 1024)
	}
	if b.Rekey {
		cfg.Rekey = &bench.Rekey{Erases: b.Erases, RowsPerSecond: int(b.RekeyRate)}
	}
	switch {
	case !b.Rekey && b.RekeyRate != 0:
		return cfg, wrongUsage("--rekey-rate needs --rekey")
	case len(b.MoreGateways) > 0 && !b.HTTP:
		return cfg, wrongUsage("--more-gateways needs --http")
	case b.ListLimit > client.MaxLimit:
		return cfg, wrongUsage("--list-limit must be at most %d", client.MaxLimit)
	}
	return cfg, cfg.Check()
}

// connect settles on one app version, as a release would keep to.
func (b *BenchCmd) connect(ctx context.Context, first *remote.Gateway) (store bench.Store, closeStore func(), err error) {
	version := b.ProtocolVersion
	if version == 0 {
		floor, err := remote.Call[wire.FloorStatus](ctx, first, api.PathFloorGet, &api.Fleet{Fleet: memory.AppFleet})
		if err != nil {
			return nil, nil, err
		}
		version = floor.Target
	}
	const process = "lethe-bench"
	var gateways []*remote.Gateway
	for _, endpoint := range append([]string{first.Endpoint}, b.MoreGateways...) {
		gateway, err := remote.New(remote.Options{Endpoint: endpoint, Version: version, Process: process, APIKey: b.APIKey, TLS: b.TLS})
		if err != nil {
			return nil, nil, err
		}
		gateways = append(gateways, gateway)
	}
	c, err := client.Dial(ctx, b.options(client.Options{Endpoint: first.Endpoint, Version: version, Process: process}))
	if err != nil {
		return nil, nil, err
	}
	native := &bench.Native{Client: c, Version: version}
	if store = native; b.HTTP {
		store = bench.HTTP{Native: native, Gateways: gateways}
	}
	return store, func() { c.Close() }, nil
}
