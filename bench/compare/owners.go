package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// An oddOwner is an owner outside the bench's ledgers, with a history chosen to
// slow its lists. Whatever that was, its newest live records are hotKeys that keep
// being overwritten, and below them those that writeCold saved.
type oddOwner struct {
	*client.Client
	name string
}

const (
	hotKeys, coldKeys = 5, 15
	listEvery         = 2 * time.Millisecond
	writers           = 64
)

var (
	day       = client.Lifetime{TTL: bench.Day}
	notes     = []string{"notes"}
	valueSeed = maphash.MakeSeed()
)

// valueOf returns 400 bytes that follow from the name.
func valueOf(owner, key string) []byte {
	random := rand.NewPCG(maphash.String(valueSeed, owner), maphash.String(valueSeed, key))
	value := append(make([]byte, 0, 408), `{"text":"`...)
	for len(value) < 398 {
		const fourBits, letters = 0x0f0f0f0f0f0f0f0f, 0x6161616161616161
		value = binary.LittleEndian.AppendUint64(value, random.Uint64()&fourBits+letters)
	}
	return append(value[:398], `"}`...)
}

func (o oddOwner) put(key string, lifetime client.Lifetime) client.PutRequest {
	return client.PutRequest{Owner: o.name, Namespace: notes, Key: key, Value: valueOf(o.name, key), Lifetime: lifetime}
}

func hotKey(i int) string  { return "hot-" + strconv.Itoa(i%hotKeys) }
func coldKey(i int) string { return "cold-" + strconv.Itoa(i) }

// inParallel calls work with each number below n.
func inParallel(n int, work func(i int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(writers)
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() error { return work(i) })
	}
	return group.Wait()
}

// write makes n puts in batches. Only those of one batch keep their order.
func (o oddOwner) write(ctx context.Context, n, batch int, key func(int) string, lifetime client.Lifetime) error {
	return inParallel(n/batch, func(b int) error {
		puts := make([]client.Operation, batch)
		for i := range puts {
			puts[i] = o.put(key(b*batch+i), lifetime)
		}
		_, err := o.Batch(ctx, o.name, puts)
		for errors.Is(err, client.ErrOverloaded) && sleep(ctx, 50*time.Millisecond) {
			_, err = o.Batch(ctx, o.name, puts)
		}
		return err
	})
}

func (o oddOwner) writeCold(ctx context.Context) error {
	return o.write(ctx, coldKeys, coldKeys, coldKey, day)
}

func (o oddOwner) list(ctx context.Context) error {
	page, err := o.List(ctx, client.ListRequest{Owner: o.name, Namespace: notes, Limit: hotKeys + coldKeys})
	if err != nil {
		return err
	}
	var got, want []string
	for _, m := range page.Memories {
		if got = append(got, m.Key); !bytes.Equal(m.Value, valueOf(o.name, m.Key)) {
			return fmt.Errorf("owner %s: key %s has a wrong value", o.name, m.Key)
		}
	}
	for i := range hotKeys {
		want = append(want, hotKey(i))
	}
	for i := range coldKeys {
		want = append(want, coldKey(coldKeys-1-i))
	}
	if slices.Sort(got[:min(hotKeys, len(got))]); !slices.Equal(got, want) {
		return fmt.Errorf("owner %s: a list shows %v", o.name, got)
	}
	return nil
}

// timeLists lists an owner beside the steady load, with a put for every six lists.
func (t *trial) timeLists(ctx context.Context, o oddOwner) error {
	if err := o.write(ctx, hotKeys, hotKeys, hotKey, day); err != nil {
		return err
	}
	var took latencies
	lists := func() error { return repeat(ctx, listEvery, t.Duration, &took, func(int) error { return o.list(ctx) }) }
	puts := func() error {
		return repeat(ctx, 6*listEvery, t.Duration, new(latencies), func(i int) error {
			_, err := o.Put(ctx, o.put(hotKey(i), day))
			return err
		})
	}
	others, err := t.steady(ctx, t.Duration, lists, puts)
	if err != nil {
		return err
	}
	t.note(o.name+", list p99, ms", took.percentile(99))
	t.note(o.name+", others' read p99, ms", others.Read.P99)
	return nil
}

// history times the lists of owners whose newest rows are dead.
func history(ctx context.Context, t *trial, l *lethe) error {
	for _, c := range []struct {
		owner string
		past  func(o oddOwner) error
	}{
		{"plain", func(oddOwner) error { return nil }},
		{"100,000 overwrites", func(o oddOwner) error { return o.write(ctx, 100_000, hotKeys, hotKey, day) }},
		{"10,000 erases", func(o oddOwner) error {
			return inParallel(10_000, func(i int) error { return o.saveAndErase(ctx, i) })
		}},
		{"10,000 just expired", func(o oddOwner) error {
			deadline := time.Now().Add(3 * time.Second)
			defer func() { sleep(ctx, time.Until(deadline)+100*time.Millisecond) }()
			return o.write(ctx, 10_000, 100, strconv.Itoa, client.Lifetime{ExpiresAt: deadline})
		}},
	} {
		o := oddOwner{l.Client, c.owner}
		if err := o.writeCold(ctx); err != nil {
			return err
		}
		if err := c.past(o); err != nil {
			return err
		}
		if err := t.timeLists(ctx, o); err != nil {
			return err
		}
	}
	return nil
}

// saveAndErase erases by key and by namespace in turn.
func (o oddOwner) saveAndErase(ctx context.Context, i int) error {
	put := o.put(strconv.Itoa(i), day)
	put.Namespace = append(slices.Clone(notes), put.Key)
	_, err := o.Put(ctx, put)
	switch {
	case err != nil:
	case i%2 == 0:
		_, err = o.EraseKey(ctx, client.EraseKeyRequest{Owner: o.name, Namespace: put.Namespace, Key: put.Key})
	default:
		_, err = o.EraseNamespace(ctx, o.name, put.Namespace)
	}
	return err
}

// bigOwner lists and erases a small owner and one with a million rows, and then
// lists the latter while its rows are swept.
func bigOwner(ctx context.Context, t *trial, l *lethe) error {
	var o oddOwner
	for _, rows := range []int{200, 1_000_000} {
		o = oddOwner{l.Client, fmt.Sprint(rows, " rows")}
		if err := o.write(ctx, rows, 100, strconv.Itoa, day); err != nil {
			return err
		}
		if err := o.writeCold(ctx); err != nil {
			return err
		}
		t.servers.settle(ctx)
		if err := t.timeLists(ctx, o); err != nil {
			return err
		}
		sleep(ctx, client.MaxValidity) // so that the erase waits for no reader
		began := time.Now()
		if _, err := o.ClearOwner(ctx, o.name); err != nil {
			return err
		}
		t.note(o.name+", erase, ms", millisecondsSince(began))
	}
	var took latencies
	others, err := t.steady(ctx, t.Duration, func() error {
		return repeat(ctx, listEvery, t.Duration, &took, func(int) error {
			page, err := o.List(ctx, client.ListRequest{Owner: o.name})
			if len(page.Memories) > 0 {
				return fmt.Errorf("owner %s was erased, but a list shows key %s", o.name, page.Memories[0].Key)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	t.note("just erased, list p99, ms", took.percentile(99))
	t.note("just erased, others' read p99, ms", others.Read.P99)
	return nil
}

// expiry measures the minute in which a million rows of other owners expire. Nothing
// has read them, and they were written in the order in which they go.
func expiry(ctx context.Context, t *trial, l *lethe) error {
	const owners, rows, sample = 10_000, 100, 10
	quiet, err := t.steady(ctx, t.Duration)
	if err != nil {
		return err
	}
	write := func(prefix string, owners int, lifetime func(i int) client.Lifetime) error {
		return inParallel(owners, func(i int) error {
			return oddOwner{l.Client, fmt.Sprint(prefix, i)}.write(ctx, rows, rows, strconv.Itoa, lifetime(i))
		})
	}
	began := time.Now()
	if err := write("lasting-", owners/sample, func(int) client.Lifetime { return day }); err != nil { // to learn how long the others will take
		return err
	}
	start := time.Now().Add(time.Since(began)*sample*3/2 + 3*warmup)
	err = write("expiring-", owners, func(i int) client.Lifetime {
		return client.Lifetime{ExpiresAt: start.Add(time.Duration(i) * time.Minute / owners)}
	})
	if err != nil {
		return err
	}
	if time.Until(start) < warmup {
		return errors.New("the rows took too long to write")
	}
	if _, err := t.steady(ctx, time.Until(start)); err != nil { // in which the nodes get over those writes
		return err
	}
	busy, err := t.steady(ctx, time.Minute)
	if err != nil {
		return err
	}
	err = inParallel(owners/100, func(i int) error {
		page, err := l.Client.List(ctx, client.ListRequest{Owner: fmt.Sprint("expiring-", 90*i)})
		if len(page.Memories) > 0 {
			return fmt.Errorf("owner expiring-%d still shows key %s", 90*i, page.Memories[0].Key)
		}
		return err
	})
	if err != nil {
		return err
	}
	t.note("list p99, ms", busy.List.P99)
	t.note("quiet list p99, ms", quiet.List.P99)
	t.note("put p50, ms", busy.Put.P50)
	t.note("quiet put p50, ms", quiet.Put.P50)
	t.note("put p99, ms", busy.Put.P99)
	t.note("quiet put p99, ms", quiet.Put.P99)
	t.note("share of the quiet turns per CPU-s", busy.TurnsPerCPUSecond/quiet.TurnsPerCPUSecond)
	return nil
}
