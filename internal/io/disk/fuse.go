package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/lanternway/lethe/internal/base/kv"
)

// Every failure of a store is one of these.
var (
	ErrFull    = errors.New("the disk is full")
	ErrFailed  = errors.New("the disk failed")
	ErrCorrupt = kv.ErrCorrupt
)

// A fuse holds a store's first failure.
type fuse struct {
	once  sync.Once
	err   atomic.Pointer[error]
	blown chan struct{}
}

func newFuse() *fuse { return &fuse{blown: make(chan struct{})} }

// Failed is closed at the store's first failure, which may come from background
// work. The owner must watch it, and end the process: a Commit that is waiting
// for the disk at that moment never returns.
func (f *fuse) Failed() <-chan struct{} { return f.blown }

// Err returns the store's first failure, or nil.
func (f *fuse) Err() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// blow records err, unless it is nil or not the first.
func (f *fuse) blow(err error) {
	if err == nil {
		return
	}
	f.once.Do(func() {
		failure := fmt.Errorf("%w: %w", kindOf(err), err)
		f.err.Store(&failure)
		close(f.blown)
	})
}

// kindOf blames the disk for what the operating system refused, and the files
// for the rest, since Pebble does not mark all that it cannot parse as corrupt.
func kindOf(err error) error {
	_, refused := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EFBIG):
		return ErrFull
	case refused && !errors.Is(err, fs.ErrNotExist):
		return ErrFailed
	}
	return ErrCorrupt
}

// halt never returns once the fuse has blown, be it by err.
func (f *fuse) halt(err error) {
	if f.blow(err); f.Err() != nil {
		select {}
	}
}

// await runs work that may be halted, and returns when it ends or the fuse blows.
func (f *fuse) await(work func() error) error {
	if err := f.Err(); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if cause := recover(); cause != nil { // Pebble panics at some damaged files
				f.blow(fmt.Errorf("%v", cause))
			}
		}()
		f.blow(work())
	}()
	select {
	case <-done:
	case <-f.blown:
	}
	return f.Err()
}

// fusedLogger takes Pebble's log. Fatalf must not return.
type fusedLogger struct {
	log  *slog.Logger
	fuse *fuse
}

func (l fusedLogger) Infof(format string, args ...any) { l.log.Debug(fmt.Sprintf(format, args...)) }

func (l fusedLogger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

func (l fusedLogger) Fatalf(format string, args ...any) { l.fuse.halt(fmt.Errorf(format, args...)) }
