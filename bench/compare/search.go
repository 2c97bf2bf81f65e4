package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// A searcher is a store with exact search by cosine similarity.
type searcher interface {
	// saveVectors saves a record for each vector, with its index as key and valueOf that.
	saveVectors(ctx context.Context, owner string, vectors [][]float32) error
	// nearest returns the hits best records, best first.
	nearest(ctx context.Context, owner string, query []float32) ([]bench.Record, error)
}

const hits, searchOwners, queriesPerOwner = 10, 24, 8

// A query knows how like it each of its owner's vectors is.
type query struct {
	owner  string
	vector []float32
	scores []float64 // by key
	best   []float64 // the highest, falling
}

// search measures searches of uniformly drawn owners, in four shapes.
func search(ctx context.Context, t *trial) error {
	store, ok := t.store.(searcher)
	if !ok {
		return nil
	}
	for _, shape := range [][2]int{{300, 384}, {300, 1536}, {3000, 384}, {3000, 1536}} {
		name := fmt.Sprintf("%dx%d", shape[0], shape[1])
		queries := make([]query, searchOwners*queriesPerOwner)
		err := inParallel(searchOwners, func(i int) error {
			owner, random := fmt.Sprint(name, "-", i), rand.New(rand.NewPCG(t.bench.Seed, uint64(i)))
			vectors := randomVectors(random, shape[0], shape[1])
			for j, vector := range randomVectors(random, queriesPerOwner, shape[1]) {
				queries[j*searchOwners+i] = newQuery(owner, vector, vectors)
			}
			return store.saveVectors(ctx, owner, vectors)
		})
		if err == nil {
			err = t.settle(ctx)
		}
		if err == nil {
			err = t.measureSearches(ctx, store, name, queries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) measureSearches(ctx context.Context, store searcher, shape string, queries []query) error {
	measure := func(workers int, length time.Duration) (perSecond, perCPUSecond float64, err error) {
		var made atomic.Int64
		var group errgroup.Group
		began, before := time.Now(), host.CPUSeconds()+t.servers.totalCPUSeconds()
		for range workers {
			group.Go(func() (err error) {
				for err == nil && time.Since(began) < length {
					err = queries[made.Add(1)%int64(len(queries))].ask(ctx, store)
				}
				return err
			})
		}
		err = group.Wait()
		n := float64(made.Load())
		perSecond, perCPUSecond = n/time.Since(began).Seconds(), n/(host.CPUSeconds()+t.servers.totalCPUSeconds()-before)
		fmt.Printf("    %9s %3d workers: %6.0f searches/s, %5.0f per CPU-s\n", shape, workers, perSecond, perCPUSecond)
		return perSecond, perCPUSecond, err
	}
	best, fastest := 0, 0.0
	for _, workers := range []int{8, 24} {
		rate, _, err := measure(workers, probe)
		if err != nil {
			return err
		}
		if rate > fastest {
			best, fastest = workers, rate
		}
	}
	defer t.profileNode(ctx, t.Duration)()
	perSecond, perCPUSecond, err := measure(best, t.Duration)
	if err != nil {
		return err
	}
	t.score(shape+", searches per CPU-s", perCPUSecond)
	t.score(shape+", searches/s", perSecond)
	return nil
}

func randomVectors(random *rand.Rand, n, dimensions int) [][]float32 {
	vectors := make([][]float32, n)
	for i := range vectors {
		vectors[i] = make([]float32, dimensions)
		for j := range vectors[i] {
			vectors[i][j] = float32(random.NormFloat64())
		}
	}
	return vectors
}

func newQuery(owner string, vector []float32, saved [][]float32) query {
	dot := func(a, b []float32) (sum float64) {
		for i := range a {
			sum += float64(a[i]) * float64(b[i])
		}
		return sum
	}
	q, length := query{owner: owner, vector: vector}, dot(vector, vector)
	for _, v := range saved {
		q.scores = append(q.scores, dot(vector, v)/math.Sqrt(length*dot(v, v)))
	}
	q.best = slices.Sorted(slices.Values(q.scores))[len(saved)-hits:]
	slices.Reverse(q.best)
	return q
}

// ask searches and checks the answer. Only scores that differ by rounding may swap places.
func (q *query) ask(ctx context.Context, store searcher) error {
	got, err := store.nearest(ctx, q.owner, q.vector)
	if err != nil {
		return err
	}
	if len(got) != hits {
		return fmt.Errorf("owner %s: a search returned %d records", q.owner, len(got))
	}
	for i, r := range got {
		key, err := strconv.Atoi(r.Key)
		repeated := slices.ContainsFunc(got[:i], func(earlier bench.Record) bool { return earlier.Key == r.Key })
		if err != nil || repeated || key >= len(q.scores) || math.Abs(q.scores[key]-q.best[i]) > 1e-6 || !slices.Equal(r.Value, valueOf(q.owner, r.Key)) {
			return fmt.Errorf("owner %s: hit %d of a search, key %s, is wrong", q.owner, i, r.Key)
		}
	}
	return nil
}

func (l *lethe) saveVectors(ctx context.Context, owner string, vectors [][]float32) error {
	puts := make([]client.Operation, len(vectors))
	for i, vector := range vectors {
		put := oddOwner{name: owner}.put(strconv.Itoa(i), day)
		put.Embedding = vector
		puts[i] = put
	}
	for batch := range slices.Chunk(puts, 50) {
		if _, err := l.Client.Batch(ctx, owner, batch); err != nil {
			return err
		}
	}
	return nil
}

func (l *lethe) nearest(ctx context.Context, owner string, query []float32) ([]bench.Record, error) {
	return l.recall(ctx, owner, nil, query)
}

func (p *postgres) saveVectors(ctx context.Context, owner string, vectors [][]float32) error {
	if err := p.createVectors(); err != nil {
		return err
	}
	var batch pgx.Batch
	for i, vector := range vectors {
		key := strconv.Itoa(i)
		batch.Queue(`insert into vectors values ($1, $2, $3, $4, $5::real[])`, owner, int64(rank(key)), time.Now().Add(bench.Day), valueOf(owner, key), vector)
	}
	p.oneOwner.Lock() // keeps an owner's rows together on disk
	defer p.oneOwner.Unlock()
	return p.writers.SendBatch(ctx, &batch).Close()
}

// vectorSchema keeps vectors in their rows, which spares a look-up for each.
const vectorSchema = `
	create extension vector;
	create table vectors (like memories, embedding vector storage plain, primary key (scope, rank))`

func (p *postgres) nearest(ctx context.Context, owner string, query []float32) ([]bench.Record, error) {
	const sql = `select rank, value from vectors where scope = $1 and expires_at > now()
		order by embedding <=> (select $2::real[]::vector) limit 10`
	var read bench.Read
	rows, _ := p.readers.Query(context.WithoutCancel(ctx), sql, owner, query) // the rows have its error
	err := collect(rows, &read)
	return read.Found, err
}
