package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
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
	// File names an export from below store floor 5. If it is empty, the first line that needs it sets it.
	File      string
	SameNames bool // as in client.Line
	MayRevive bool // as in client.Line
	// Neither callback runs beside another call of either.
	Refused  func(line int, why *memory.Error)
	Progress func(Imported)

	cluster          string
	needsName        atomic.Bool
	backlog          *backlog
	window, underWay *semaphore.Weighted

	mu      sync.Mutex
	counts  Imported
	threads threads
}

const (
	workers     = 64
	windowBytes = 48 << 20 // read but not yet saved. Where owners alternate, their batches gather in this.
	// linesUnderWay are sent but not yet answered. A read waits for those that its shard has committed, so they are few.
	linesUnderWay = 1024
	batchLines    = 256
	batchBytes    = 1 << 20
)

// An input is a line, with what a glance at it tells.
type input struct {
	api.RawLine
	owner   string
	foreign bool        // another cluster has exported it
	file    string      // if it goes by that
	thread  memory.Hash // zero unless it is followed in threads
}

// weight is about the memory that lines take.
func weight(lines ...*input) (bytes int64) {
	for _, line := range lines {
		bytes += int64(len(line.Text)) + 200
	}
	return bytes
}

// ErrEmpty means that the input had no line, as when the program that fed it failed.
var ErrEmpty = errors.New("the input has no lines, so nothing was imported; check the file, or the command that writes it")

// NameOf returns a File for an input by a hash of its bytes, or none for one that can be read only once.
func NameOf(input io.Reader) (string, error) {
	file, _ := input.(*os.File)
	if info, _ := file.Stat(); info == nil || !info.Mode().IsRegular() {
		return "", nil
	}
	sum := sha256.New()
	_, err := io.Copy(sum, io.NewSectionReader(file, 0, math.MaxInt64))
	return hex.EncodeToString(sum.Sum(nil)[:16]), err
}

func (im *Importer) name(input io.Reader) (_ string, err error) {
	if im.File == "" {
		im.File, err = NameOf(input)
		im.File = cmp.Or(im.File, rand.Text())
	}
	im.needsName.Store(err == nil)
	return im.File, err
}

// NeedsName reports whether any line has gone by File.
func (im *Importer) NeedsName() bool { return im.needsName.Load() }

// Run imports to the end of the input, passing over lines that are refused. It
// stops early only if the input or the cluster fails.
func (im *Importer) Run(ctx context.Context, file io.Reader) (Imported, error) {
	// This fails at once on a wrong endpoint, where a batch would be retried.
	nodes, err := remote.Call[api.Nodes](ctx, im.Gateway, api.PathNodes, nil)
	if err != nil {
		return Imported{}, err
	}
	im.cluster = nodes.Cluster
	im.threads = threads{seen: map[memory.Hash]*threadLines{}}
	err = im.pass(ctx, func(ctx context.Context) error { return im.deal(ctx, file) })
	if again := im.threads.toSendAgain(); err == nil && again != nil {
		im.counts.Expired -= len(again)
		err = im.pass(ctx, func(ctx context.Context) error { return im.dealAgain(ctx, again) })
	}
	if err == nil && im.counts.Lines() == 0 {
		err = ErrEmpty
	}
	return im.counts, err
}

// pass saves the lines that deal puts into the backlog.
func (im *Importer) pass(ctx context.Context, deal func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	im.backlog, im.window, im.underWay = newBacklog(), semaphore.NewWeighted(windowBytes), semaphore.NewWeighted(linesUnderWay)
	context.AfterFunc(ctx, im.backlog.close)
	for range workers {
		group.Go(func() error { return im.work(ctx) })
	}
	// A read of a pipe cannot be interrupted, so the group does not wait for one.
	dealt := make(chan error, 1)
	go func() {
		defer im.backlog.close()
		dealt <- deal(ctx)
	}()
	if err := group.Wait(); err != nil {
		return err
	}
	return <-dealt
}

func (im *Importer) dealAgain(ctx context.Context, lines []*input) error {
	for _, line := range lines {
		if err := im.window.Acquire(ctx, weight(line)); err != nil {
			return err
		}
		line.thread = memory.Hash{}
		im.backlog.add(line)
	}
	return nil
}

// deal puts each line into the backlog.
func (im *Importer) deal(ctx context.Context, file io.Reader) error {
	first := sample{seen: map[write]showing{}}
	for raw, err := range api.ReadRawLines(file) {
		if err != nil {
			return err
		}
		line := &input{RawLine: raw, owner: gjson.GetBytes(raw.Text, "owner").Str}
		line.thread = threadOf(line)
		origin := gjson.GetBytes(raw.Text, "origin")
		line.foreign = origin.IsObject() && origin.Get("clusters.0").Str != im.cluster
		if origin.IsObject() && origin.Get("layout").Str == "" {
			if put, err := raw.Decode(); err == nil && !im.SameNames && first.provesJoin(&put) {
				return fmt.Errorf("stopped at line %d: %w", line.Number, ErrJoined)
			}
			if line.foreign {
				if line.file, err = im.name(file); err != nil {
					return err
				}
			}
		}
		if err := im.window.Acquire(ctx, weight(line)); err != nil {
			return err
		}
		im.backlog.add(line)
	}
	return nil
}

func (im *Importer) work(ctx context.Context) error {
	for lines := im.backlog.next(); lines != nil; lines = im.backlog.next() {
		if err := im.save(ctx, lines); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (im *Importer) count(b *batch) {
	im.window.Release(weight(b.lines...))
	im.mu.Lock()
	defer im.mu.Unlock()
	for i, result := range b.results {
		if line := b.lines[i]; im.threads.note(line, result.Verdict, time.Now()) {
			im.counts.Refused++
			im.Refused(line.Number, errPartOfThread)
			continue
		}
		switch result.Verdict {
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

func (im *Importer) refuse(line *input, why *memory.Error) {
	im.window.Release(weight(line))
	im.mu.Lock()
	defer im.mu.Unlock()
	im.counts.Refused++
	im.Refused(line.Number, why)
}
