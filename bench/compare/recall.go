package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// A library is a store of stories, which it searches by text, by embedding or by both.
type library interface {
	shelve(ctx context.Context, owner string, stories []story) error
	// recall returns the hits best records, best first.
	recall(ctx context.Context, owner string, words []string, embedding []float32) ([]bench.Record, error)
}

// A story is a record with prose and an embedding.
type story struct {
	key       string
	words     []string
	embedding []float32
}

func (s *story) value() []byte { return fmt.Appendf(nil, `{"text":%q}`, strings.Join(s.words, " ")) }

// A collection is some owners with as many stories each.
type collection struct {
	owners, stories, dimensions int
	corpus                      corpus
}

func (c *collection) String() string {
	return fmt.Sprintf("%dx%dx%d", c.owners, c.stories, c.dimensions)
}
func (c *collection) owner(i int) string { return fmt.Sprint(c, "-", i) }

func (c *collection) story(owner, n int) story {
	seed := n*c.owners + owner
	return story{strconv.Itoa(n), c.corpus.record(seed), randomVectors(rand.New(rand.NewPCG(uint64(seed), 2)), 1, c.dimensions)[0]}
}

// recall measures one caller's wait for a search, with a put before each, of owners in turn.
func recall(ctx context.Context, t *trial) error {
	words := newCorpus(t.bench.Seed)
	for _, c := range []*collection{{1, 3000, 384, words}, {1, 3000, 1536, words}, {100, 300, 384, words}, {1, 100_000, 384, words}} {
		l, err := t.openLibrary(ctx, c)
		if l == nil || err != nil {
			return err
		}
		if err := t.measureRecall(ctx, l, c); err != nil {
			return err
		}
	}
	return nil
}

// openLibrary returns one that has the collection, or nil for a store that cannot search.
func (t *trial) openLibrary(ctx context.Context, c *collection) (l library, err error) {
	switch store := t.store.(type) {
	case *lethe:
		l, err = store, c.load(ctx, store)
	case *postgres:
		l, err = store.openLibrary(ctx, c)
	}
	if l != nil && err == nil {
		err = t.settle(ctx)
	}
	return l, err
}

func (c *collection) load(ctx context.Context, l library) error {
	const batch = 50
	return inParallel(c.owners*c.stories/batch, func(b int) error {
		owner, stories := b*batch/c.stories, make([]story, batch)
		for i := range stories {
			stories[i] = c.story(owner, b*batch%c.stories+i)
		}
		return l.shelve(ctx, c.owner(owner), stories)
	})
}

func (t *trial) measureRecall(ctx context.Context, l library, c *collection) error {
	turn := 0
	measure := func(kind string, turns int, length time.Duration) (took latencies, err error) {
		t.rota.yield()
		for began := time.Now(); err == nil && len(took) < turns && time.Since(began) < length; turn++ {
			var ms float64
			ms, err = c.putAndSearch(ctx, l, kind, turn)
			took = append(took, ms)
		}
		return took, err
	}
	for _, nth := range []string{"first", "second"} {
		took, err := measure("both", c.owners, time.Hour)
		if err != nil {
			return err
		}
		t.note(fmt.Sprintf("%s by both, the %s search, ms", c, nth), median(took))
	}
	for _, kind := range []string{"text", "embedding", "both"} {
		var all latencies
		for range 3 {
			took, err := measure(kind, 40, t.Slice) // more would make a small owner much larger
			if all = append(all, took...); err != nil {
				return err
			}
		}
		t.note(fmt.Sprintf("%s by %s, p50, ms", c, kind), median(all))
		t.note(fmt.Sprintf("%s by %s, the longest, ms", c, kind), slices.Max(all))
	}
	return nil
}

// putAndSearch times a search for a story, which must come first. Every fourth is the one that it has just put.
func (c *collection) putAndSearch(ctx context.Context, l library, kind string, turn int) (ms float64, _ error) {
	owner, n := turn%c.owners, c.stories+turn/c.owners
	wanted := c.story(owner, n)
	if err := l.shelve(ctx, c.owner(owner), []story{wanted}); err != nil {
		return 0, err
	}
	random := rand.New(rand.NewPCG(uint64(turn), 3))
	if turn%4 != 0 {
		wanted = c.story(owner, random.IntN(n))
	}
	words, embedding := c.question(random, &wanted)
	switch kind {
	case "text":
		embedding = nil
	case "embedding":
		words = nil
	}
	began := time.Now()
	got, err := l.recall(ctx, c.owner(owner), words, embedding)
	if ms = millisecondsSince(began); err != nil {
		return 0, err
	}
	if len(got) == 0 || got[0].Key != wanted.key || embedding != nil && len(got) != hits || slices.ContainsFunc(got, func(r bench.Record) bool {
		found := c.story(owner, int(rank(r.Key)-1))
		return !slices.Equal(r.Value, found.value())
	}) {
		return 0, fmt.Errorf("owner %s: a search by %s for record %s has wrong hits", c.owner(owner), kind, wanted.key)
	}
	return ms, nil
}

// question returns a story's own word with three that are not among the 100 most common, and an embedding near its own.
func (c *collection) question(random *rand.Rand, s *story) (words []string, embedding []float32) {
	words = slices.DeleteFunc(slices.Clone(s.words[1:]), func(word string) bool { return slices.Contains(c.corpus[:100], word) })
	embedding = randomVectors(random, 1, c.dimensions)[0]
	for i := range embedding {
		embedding[i] += s.embedding[i]
	}
	return words[:min(len(words), 4)], embedding
}

func (l *lethe) shelve(ctx context.Context, owner string, stories []story) error {
	puts := make([]client.Operation, len(stories))
	for i, s := range stories {
		puts[i] = client.PutRequest{Namespace: notes, Key: s.key, Value: s.value(), Embedding: s.embedding, Lifetime: day}
	}
	_, err := l.Client.Batch(ctx, owner, puts)
	return err
}

func (l *lethe) recall(ctx context.Context, owner string, words []string, embedding []float32) (records []bench.Record, err error) {
	found, err := l.Client.Search(ctx, client.SearchRequest{Owner: owner, Query: strings.Join(words, " "), Embedding: embedding, Limit: hits})
	for _, m := range found.Memories {
		records = append(records, bench.Record{Name: bench.Name{Key: m.Key}, Value: m.Value})
	}
	return records, err
}

// A postgresLibrary has tables of its own, so that each scan meets only what it needs. Its planner may
// use every kind of scan, and all cores.
type postgresLibrary struct{ *pgxpool.Pool }

const (
	librarySettings = "&enable_seqscan=on&enable_bitmapscan=on&max_parallel_workers_per_gather=5&work_mem=256MB&random_page_cost=1.1"
	librarySchema   = `
		create extension if not exists btree_gin schema public;
		create schema %s;
		create table texts (like memories, words tsvector storage plain, primary key (scope, rank));
		create table embeddings (scope text collate "C", rank bigint, expires_at timestamptz, embedding vector storage plain, primary key (scope, rank))`
	byText = `(select rank, -ts_rank(words, (select to_tsquery('english', $2))) as distance from texts
		where scope = $1 and words @@ to_tsquery('english', $2) and expires_at > now() order by 2 limit %d)`
	byEmbedding = `(select rank, embedding <=> (select $%d::real[]::vector) as distance from embeddings
		where scope = $1 and expires_at > now() order by 2 limit %d)`
	// The usual fusion of ranks, which is less work than Lethe's of all scores.
	byBoth = `(select rank, -sum(1 / (60 + place)::float) as distance from (
		select rank, row_number() over (order by distance) as place from %s union all
		select rank, row_number() over (order by distance) from %s) group by rank order by 2 limit 10)`
)

func (p *postgres) openLibrary(ctx context.Context, c *collection) (l postgresLibrary, err error) {
	if err := p.createVectors(); err != nil {
		return l, err
	}
	schema := "of_" + c.String()
	if l.Pool, err = newPool(ctx, p.target, p.servers, 1, librarySettings+"&search_path="+schema+",public"); err != nil {
		return l, err
	}
	if _, err = l.Exec(ctx, fmt.Sprintf(librarySchema+"; set synchronous_commit = off", schema)); err == nil {
		err = c.load(ctx, l)
	}
	columns := "scope, words"
	if c.owners == 1 {
		columns = "words"
	}
	if err == nil {
		_, err = l.Exec(ctx, "reset synchronous_commit; create index on texts using gin ("+columns+") with (fastupdate = off)")
	}
	return l, err
}

func (l postgresLibrary) shelve(ctx context.Context, owner string, stories []story) error {
	var batch pgx.Batch
	for _, s := range stories {
		rank, deadline := int64(rank(s.key)), time.Now().Add(bench.Day)
		batch.Queue(`insert into texts values ($1, $2, $3, $4, to_tsvector('english', $5))`, owner, rank, deadline, s.value(), strings.Join(s.words, " "))
		batch.Queue(`insert into embeddings values ($1, $2, $3, $4::real[])`, owner, rank, deadline, s.embedding)
	}
	return l.SendBatch(ctx, &batch).Close()
}

func (l postgresLibrary) recall(ctx context.Context, owner string, words []string, embedding []float32) ([]bench.Record, error) {
	best, args := fmt.Sprintf(byText, hits), []any{owner, strings.Join(words, " | ")}
	if words == nil {
		best, args[1] = fmt.Sprintf(byEmbedding, 2, hits), embedding
	} else if embedding != nil {
		best, args = fmt.Sprintf(byBoth, fmt.Sprintf(byText, 4*hits), fmt.Sprintf(byEmbedding, 3, 4*hits)), append(args, embedding)
	}
	var read bench.Read
	sql := "select rank, (select value from texts where scope = $1 and rank = best.rank) from " + best + " best order by distance"
	rows, _ := l.Query(context.WithoutCancel(ctx), sql, args...) // the rows have its error
	err := collect(rows, &read)
	return read.Found, err
}
