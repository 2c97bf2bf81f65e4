package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// Imported counts the lines of an import by what became of them.
type Imported struct {
	Imported  int `json:"imported"`
	Unchanged int `json:"skipped_unchanged"`
	Expired   int `json:"skipped_expired"`
	Erased    int `json:"skipped_erased"`
	Changed   int `json:"skipped_changed"`
	Refused   int `json:"refused"`
}

// Lines returns the sum.
func (c Imported) Lines() int {
	return c.Imported + c.Unchanged + c.Expired + c.Erased + c.Changed + c.Refused
}

// An Importer saves JSON Lines of put bodies. Owners proceed side by side, and
// each owner's lines apply in the order of the file.
type Importer struct {
	Gateway *remote.Gateway
	// File names an export from below store floor 5. It is drawn at random if it is empty.
	File      string
	SameNames bool // as in client.Line
	// Neither callback runs beside another call of either.
	Refused  func(line int, why *memory.Error)
	Progress func(Imported)

	cluster   string
	needsName atomic.Bool
	mu        sync.Mutex
	counts    Imported
}

const (
	lanes       = 64                       // an owner always takes the same one
	windowBytes = api.MaxBodyBytes + 4<<20 // read but not yet saved
	batchLines  = 256
	batchBytes  = 1 << 20
)

// weight is about the memory that a line takes.
func weight(line *api.Line) int64 { return int64(line.Size) + 400 }

// ErrEmpty means that the input had no line, as when the program that fed it failed.
var ErrEmpty = errors.New("the input has no lines, so nothing was imported; check the file, or the command that writes it")

// NameOf returns a File for an input by a hash of its bytes, or none for one that can be read only once.
func NameOf(input io.Reader) (string, error) {
	file, ok := input.(*os.File)
	if !ok {
		return "", nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return "", err
	}
	sum := sha256.New()
	_, err := io.Copy(sum, io.NewSectionReader(file, 0, math.MaxInt64))
	return hex.EncodeToString(sum.Sum(nil)[:16]), err
}

// NeedsName reports whether any line has gone by File.
func (im *Importer) NeedsName() bool { return im.needsName.Load() }

// Run imports to the end of the input, passing over lines that are refused. It
// stops early only if the input or the cluster fails.
func (im *Importer) Run(ctx context.Context, input io.Reader) (Imported, error) {
	// This fails at once on a wrong endpoint, where a batch would be retried.
	nodes, err := remote.Call[api.Nodes](ctx, im.Gateway, api.PathNodes, nil)
	if err != nil {
		return Imported{}, err
	}
	im.cluster, im.File = nodes.Cluster, cmp.Or(im.File, rand.Text())
	group, ctx := errgroup.WithContext(ctx)
	window := semaphore.NewWeighted(windowBytes)
	var queues [lanes]chan *api.Line
	for i := range queues {
		queues[i] = make(chan *api.Line, 16*batchLines)
		group.Go(func() error { return im.runLane(ctx, queues[i], window) })
	}
	// A read of a pipe cannot be interrupted, so the group does not wait for one.
	dealt := make(chan error, 1)
	go func() { dealt <- im.deal(ctx, input, queues[:], window) }()
	if err = group.Wait(); err == nil {
		err = <-dealt
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	if err == nil && im.counts.Lines() == 0 {
		err = ErrEmpty
	}
	return im.counts, err
}

// deal gives each line to its owner's lane.
func (im *Importer) deal(ctx context.Context, input io.Reader, queues []chan *api.Line, window *semaphore.Weighted) error {
	for _, queue := range queues {
		defer close(queue)
	}
	seed, first := maphash.MakeSeed(), witness{seen: map[write]showing{}}
	for line, err := range api.ReadLines(input) {
		if err != nil {
			return err
		}
		if line.Err != nil {
			im.refuse(line, line.Err)
			continue
		}
		if !im.SameNames && first.provesJoin(&line.Put) {
			return fmt.Errorf("stopped at line %d: %w", line.Number, ErrJoined)
		}
		if err := window.Acquire(ctx, weight(line)); err != nil {
			return err
		}
		select {
		case queues[maphash.String(seed, line.Put.Owner)%lanes] <- line:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// runLane takes whatever has queued up while it was busy, so batches grow by
// themselves and a trickle of input is not kept waiting.
func (im *Importer) runLane(ctx context.Context, queue chan *api.Line, window *semaphore.Weighted) error {
	for {
		var first *api.Line
		select {
		case first = <-queue:
		case <-ctx.Done():
			return ctx.Err()
		}
		if first == nil {
			return nil
		}
		byOwner := map[string][]*api.Line{first.Put.Owner: {first}}
		size := weight(first)
		for range len(queue) {
			line := <-queue
			byOwner[line.Put.Owner], size = append(byOwner[line.Put.Owner], line), size+weight(line)
		}
		for _, lines := range byOwner {
			if err := im.save(ctx, lines); err != nil {
				return err
			}
		}
		window.Release(size)
	}
}

func (im *Importer) count(verdicts []wire.Verdict) {
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, verdict := range verdicts {
		switch verdict {
		case wire.LineSaved:
			im.counts.Imported++
		case wire.LineUnchanged:
			im.counts.Unchanged++
		case wire.LineExpired:
			im.counts.Expired++
		case wire.LineErased:
			im.counts.Erased++
		default:
			im.counts.Changed++
		}
	}
	im.Progress(im.counts)
}

func (im *Importer) refuse(line *api.Line, why *memory.Error) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.counts.Refused++
	im.Refused(line.Number, why)
}
