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
func Open(location string) (backup.Bucket, error) {
	switch {
	case strings.HasPrefix(location, "s3://"):
		return openS3(location)
	case filepath.IsAbs(location):
		return directory(filepath.Clean(location)), nil
	}
	return nil, errors.New("a backup target is an absolute path, or s3://BUCKET/PREFIX")
}

// A Cache opens each location once, so that its connections are used again.
type Cache struct{ open sync.Map }

// Open is the package's Open.
func (c *Cache) Open(location string) (backup.Bucket, error) {
	if b, ok := c.open.Load(location); ok {
		return b.(backup.Bucket), nil
	}
	b, err := Open(location)
	if err == nil {
		c.open.Store(location, b)
	}
	return b, err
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
