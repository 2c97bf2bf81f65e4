// Package bucket is backup targets: directories, and stores that speak S3.
package bucket

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/internal/backup"
)

// Open returns the target at a location, without touching it.
func Open(location string) (backup.Bucket, error) { return new(Cache).Open(location) }

// A Cache keeps what the uses of a location share: a store's connections, and the count
// of a directory's calls that hang.
type Cache struct{ stores, watchdogs sync.Map }

// Open returns the target for one piece of work, all of whose calls reach the same one.
func (c *Cache) Open(location string) (backup.Bucket, error) {
	switch {
	case filepath.IsAbs(location):
		w, _ := c.watchdogs.LoadOrStore(location, &watchdog{patience: callTimeout})
		return &directory{path: filepath.Clean(location), watchdog: w.(*watchdog)}, nil
	case !strings.HasPrefix(location, "s3://"):
		return nil, errors.New("a backup target is an absolute path, or s3://BUCKET/PREFIX")
	}
	if store, ok := c.stores.Load(location); ok {
		return store.(*s3), nil
	}
	store, err := openS3(location)
	if err != nil {
		return nil, err
	}
	c.stores.Store(location, store)
	return store, nil
}

const parallelCalls = 16

// each calls f for every name, several at a time, until one fails.
func each(names []string, f func(i int, name string) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(parallelCalls)
	for i := 0; i < len(names) && failed.Err() == nil; i++ {
		calls.Go(func() error { return f(i, names[i]) })
	}
	return calls.Wait()
}
