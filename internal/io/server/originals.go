package server

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// remainingOriginals returns those that are still where they were, or may be.
func (h home) remainingOriginals() (remaining []string) {
	for _, original := range h.Originals {
		there, err := readHome(original)
		isOwn, _ := isSameFile(original, h.Store)                     // the store may have moved back
		mayBeThere := err != nil && !errors.Is(err, fs.ErrPermission) // or else it is another user's
		if !isOwn && (there.Name == h.Name || mayBeThere) {
			remaining = append(remaining, original)
		}
	}
	return remaining
}

// watchOriginals returns a function that tells whether an original of the store is left. That never waits for a disk.
func watchOriginals(ctx context.Context, h home, logger *slog.Logger) (remain func() bool) {
	if len(h.Originals) == 0 {
		return nil
	}
	logger.Warn("the store is a copy, and confirms no purge until its original is deleted", "originals", h.Originals)
	var gone atomic.Bool
	go func() {
		for !gone.Load() && host.Sleep(ctx, time.Second) == nil {
			gone.Store(len(h.remainingOriginals()) == 0)
		}
	}()
	return func() bool { return !gone.Load() }
}
