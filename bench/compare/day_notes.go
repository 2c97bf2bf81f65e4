package main

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/bench"
)

// Notes are the rows that a day re-keys, to another namespace and with another name for their field. Every owner
// has as many. Turns do not read them, since PostgreSQL could not show them under both names meanwhile.
const rekeyedNotes = "notes-v2"

func (t *trial) loadNotes(ctx context.Context) error {
	return inParallel(t.shape.owners, func(i int) error {
		records, owner := make([]bench.Record, t.shape.notes), t.bench.Owner(i)
		for n := range records {
			name := bench.Name{Owner: owner, Namespace: notes, Key: strconv.Itoa(n)}
			records[n] = bench.Record{Name: name, Value: valueOf(owner, name.Key), ExpiresAt: memory.TimeOf(time.Now().Add(bench.Day))}
		}
		_, err := t.store.Load(ctx, records)
		for memory.CodeOf(err) == memory.Overloaded && sleep(ctx, 50*time.Millisecond) {
			_, err = t.store.Load(ctx, records)
		}
		return err
	})
}

// checkNotes reads every note under its new name.
func (t *trial) checkNotes(ctx context.Context) error {
	return inParallel(t.shape.owners, func(i int) error {
		owner := t.bench.Owner(i)
		list := bench.Read{Name: bench.Name{Owner: owner, Namespace: []string{rekeyedNotes}}, Limit: t.shape.notes + 1}
		if err := t.store.Read(ctx, &list); err != nil {
			return err
		}
		if len(list.Found) != t.shape.notes {
			return fmt.Errorf("owner %s has %d notes of %d", owner, len(list.Found), t.shape.notes)
		}
		for at, r := range list.Found {
			key := strconv.Itoa(t.shape.notes - 1 - at)
			if r.Key != key || !bytes.Equal(r.Value, bytes.Replace(valueOf(owner, key), []byte("text"), []byte("content"), 1)) {
				return fmt.Errorf("owner %s has a wrong note in the place of %s", owner, key)
			}
		}
		return nil
	})
}
