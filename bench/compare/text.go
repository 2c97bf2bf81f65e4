package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/client"
)

// A corpus is made-up prose. A few of its words are far more common than the
// rest, and each record has two that no other has.
type corpus []string

func newCorpus(seed uint64) corpus {
	random, words := rand.New(rand.NewPCG(seed, 0)), make(corpus, 10_000)
	for i := range words {
		for range 2 + random.IntN(6) {
			words[i] += string('a' + random.Int32N(26))
		}
	}
	return words
}

// record returns words for 400 bytes. The first six are its query.
func (c corpus) record(n int) []string {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(uint64(n), 1)), 1.1, 2, uint64(len(c)-1))
	words := []string{fmt.Sprint(n, "a"), fmt.Sprint(n, "b")}
	for size := 16; size < 385; size += 1 + len(words[len(words)-1]) {
		words = append(words, c[zipf.Uint64()])
	}
	return words
}

func (c corpus) save(ctx context.Context, o oddOwner, rows int) error {
	const batch = 100
	return inParallel(rows/batch, func(b int) error {
		puts := make([]client.Operation, batch)
		for i := range puts {
			n := b*batch + i
			value := fmt.Appendf(nil, `{"text":%q}`, strings.Join(c.record(n), " "))
			puts[i] = client.PutRequest{Namespace: notes, Key: strconv.Itoa(n), Value: value, Lifetime: day}
		}
		_, err := o.Batch(ctx, o.name, puts)
		return err
	})
}

func (c corpus) find(ctx context.Context, o oddOwner, n int) error {
	found, err := o.Search(ctx, client.SearchRequest{Owner: o.name, Query: strings.Join(c.record(n)[:6], " ")})
	if err != nil {
		return err
	}
	if m := found.Memories; len(m) == 0 || m[0].Key != strconv.Itoa(n) || slices.ContainsFunc(m, func(m client.Memory) bool { return m.Score <= 0 }) {
		return fmt.Errorf("owner %s: a search for record %d does not rank it first, or has a hit without a score", o.name, n)
	}
	return nil
}

// text measures searches by text, of a large owner and then of a huge one, alone
// and beside the steady load.
func text(ctx context.Context, t *trial, l *lethe) error {
	c := newCorpus(t.bench.Seed)
	for _, size := range []struct {
		rows  int
		every time.Duration
	}{{3000, 20 * time.Millisecond}, {1_000_000, t.Duration}} {
		o := oddOwner{l.Client, fmt.Sprint(size.rows, " texts")}
		if err := c.save(ctx, o, size.rows); err != nil {
			return err
		}
		t.servers.settle(ctx)
		var alone, beside latencies
		searches := func(took *latencies) func() error {
			return func() error {
				return repeat(ctx, size.every, t.Duration, took, func(int) error { return c.find(ctx, o, rand.IntN(size.rows)) })
			}
		}
		t.note(o.name+", node before, MiB", t.servers.residentMiB("VmRSS"))
		if err := searches(&alone)(); err != nil {
			return err
		}
		t.note(o.name+", node after, MiB", t.servers.residentMiB("VmRSS"))
		quiet, err := t.steady(ctx, t.Duration)
		if err != nil {
			return err
		}
		others, err := t.steady(ctx, t.Duration, searches(&beside))
		if err != nil {
			return err
		}
		t.note(o.name+", search p50, ms", alone.percentile(50))
		t.note(o.name+", search p99, ms", alone.percentile(99))
		t.note(o.name+", search p99 under load, ms", beside.percentile(99))
		t.note(o.name+", others' read p99 without, ms", quiet.Read.P99)
		t.note(o.name+", others' read p99, ms", others.Read.P99)
	}
	return nil
}
