package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// idle measures a loaded cluster to which one client is connected, and makes no call.
// It runs before the past is loaded, since a node that drops expired records is not idle.
func idle(ctx context.Context, t *trial) error {
	if t.system.bound || !sleep(ctx, 10*time.Second) { // for what the load has left
		return ctx.Err()
	}
	began, before := time.Now(), t.servers.totalCPUSeconds()
	sleep(ctx, t.Duration)
	t.note("a replica, % of a core", 100*(t.servers.totalCPUSeconds()-before)/replicas/time.Since(began).Seconds())
	return ctx.Err()
}

// peakMemory covers the load and the cases before it, back to the nodes' last start.
func peakMemory(_ context.Context, t *trial, _ *lethe) error {
	peak := t.servers.residentMiB("VmHWM")
	t.note("largest node's peak, MiB", peak)
	t.note("share of --memory-mb", peak/float64(t.servers.nodeMB()))
	return nil
}

// restart puts a third of --memory-mb, which is more than any write buffer holds, and
// kills all nodes at once. It times them until every shard has served a put and a list.
func restart(ctx context.Context, t *trial, l *lethe) error {
	const owners, batch = 1000, 20
	owner := func(i int) oddOwner { return oddOwner{l.Client, fmt.Sprint("restart-", i%owners)} }
	err := inParallel(t.servers.nodeMB()<<20/3/t.bench.ValueBytes/batch, func(i int) error {
		return owner(i).write(ctx, batch, batch, func(j int) string { return strconv.Itoa(i*batch + j) }, day)
	})
	if err == nil {
		err = inParallel(owners, func(i int) error { return owner(i).writeCold(ctx) })
	}
	if err != nil {
		return err
	}
	began := time.Now()
	if err := t.servers.restartNodes(ctx); err != nil {
		return err
	}
	err = inParallel(owners/5, func(i int) error {
		return errors.Join(owner(i).write(ctx, hotKeys, hotKeys, hotKey, day), owner(i).list(ctx))
	})
	if err != nil {
		return err
	}
	t.note("seconds", time.Since(began).Seconds())
	_, err = t.steady(ctx, warmup) // so that the judge sees whether records were lost
	return err
}
