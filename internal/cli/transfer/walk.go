package transfer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A list runs newest first, and an export oldest first. So it skims down keeping only
// the cursors, and comes back up reading each page: content that is kept would
// lapse. A memory that is written meanwhile has left its place for the head of the
// list, so the export goes down from there again until one page reaches what it has written.

// maxDescents is how often it does that before it concludes that the writers are
// faster. It then finds the rest by a plain walk.
const maxDescents = 4

// A mark is where a page begins.
type mark struct {
	cursor string
	top    uint64 // the highest revision that can be in its place there
}

var head = mark{top: math.MaxUint64}

// finish writes all of a stretch that is live throughout, given its first page.
func (e *Exporter) finish(ctx context.Context, page exportPage) error {
	if page.at != head {
		return e.walk(ctx, page)
	}
	e.ownerID, e.ownerCounted, e.gotAgain = page.ownerID, false, false
	defer e.pageSize.Store(exportPageSize)
	if err := e.walk(ctx, page); err != nil || !e.gotAgain {
		return err
	}
	e.pageSize.Store(1)
	page, err := e.fetch(ctx, page.stretch)
	return cmp.Or(err, e.checkNames(page))
}

// A prune or a compaction saves a thread's new state, and then empties or erases the records that it replaces. A file
// that shows the second step must have the first. So if a thread's line turns out to have changed since the last page
// from the head was read, the export is torn, and goes down once more. mostTears is how often it does that. It is small,
// since each round is longer than the last if writers are faster than the reader.
const mostTears = 4

var errTorn = errors.New("a thread changes faster than the export is read, and might be incomplete in it; export anew, into a file")

func (e *Exporter) walk(ctx context.Context, page exportPage) (err error) {
	for s, descents, tears := page.stretch, 0, 0; ; page, err = e.fetch(ctx, s) {
		if err := cmp.Or(err, e.checkNames(page)); err != nil {
			return err
		}
		if s.at == head {
			descents++
			e.torn = false
		}
		switch {
		case page.older == nil:
			s.written = newestOf(page.lines, s.written)
			err = e.write(ctx, page.lines, page.validUntil)
		case descents > maxDescents:
			s.written, err = e.writeRest(ctx, s)
		default:
			count := max(min(page.listed, page.listed*exportPageBytes/page.bytes), 1)
			if err := e.writeInPages(ctx, stretch{s.owner, *page.older, s.written, count}); err != nil {
				return err
			}
			s.written = page.older.top
			continue // the page is fetched again only now, so that it has what has left the pages below
		}
		if err != nil || s.at != head || !e.torn {
			return err
		}
		if tears++; tears > mostTears {
			return errTorn
		}
	}
}

func newestOf(lines []line, revision uint64) uint64 {
	for i := range lines {
		revision = max(revision, lines[i].Revision)
	}
	return revision
}

// writeInPages cuts a stretch into pages of its count, and writes those.
func (e *Exporter) writeInPages(ctx context.Context, rest stretch) error {
	var pages []stretch
	for {
		skim := &api.List{Selection: api.Selection{Owner: rest.owner, Limit: new(1)}, Cursor: rest.at.cursor, Offset: rest.count - 1}
		last, err := remote.Call[listing](ctx, e.Gateway, api.PathList, skim)
		if err != nil {
			return err
		}
		older := rest.older(last)
		if older == nil {
			break
		}
		pages, rest.at = append(pages, stretch{rest.owner, rest.at, older.top, rest.count}), *older
	}
	pages = append(pages, rest)
	slices.Reverse(pages)
	return new(readAhead).write(ctx, e, pages)
}

// writeRest writes the memories above a revision, and returns the revision up to which all are now written.
func (e *Exporter) writeRest(ctx context.Context, s stretch) (written uint64, _ error) {
	rest, written, err := e.findRest(ctx, s)
	if err != nil {
		return 0, err
	}
	slices.SortFunc(rest, func(a, b line) int { return cmp.Compare(a.Revision, b.Revision) })
	for lines := range slices.Chunk(rest, exportPageSize) {
		if err := e.write(ctx, slices.Clone(lines), 0); err != nil {
			return 0, err
		}
	}
	return written, nil
}

// mostKeptBytes bounds the text of threads that findRest keeps.
const mostKeptBytes = 32 << 20

// findRest makes a plain walk, which always ends, but runs newest first. So it keeps only names, and their memories
// are got again as they are written. It also keeps the text of threads, to show them as they were at its first page.
func (e *Exporter) findRest(ctx context.Context, s stretch) (rest []line, top uint64, _ error) {
	found, kept := map[memory.Name]bool{}, 0
	var firstEpoch uint64
	for at := &head; at != nil; {
		page, err := e.read(ctx, stretch{owner: s.owner, at: *at}, func(page *listing) (*mark, []line) { return e.restIn(page, s.written) })
		if err := cmp.Or(err, e.checkNames(page)); err != nil {
			return nil, 0, err
		}
		if *at == head {
			top, firstEpoch = newestOf(page.lines, s.written), page.epoch
		}
		for _, next := range page.lines {
			name := memory.Name{Namespace: memory.NewNamespace(next.Namespace...), Key: next.Key}
			if found[name] { // it was rewritten after its turn
				continue
			}
			if kept += len(next.text); kept > mostKeptBytes {
				next.text = nil
			}
			found[name], rest = true, append(rest, next)
			e.torn = e.torn || next.inThread && next.Revision > top
		}
		if at = page.older; at == nil && page.epoch != firstEpoch { // a record may have been erased before its turn
			e.torn = e.torn || slices.ContainsFunc(rest, func(l line) bool { return l.inThread })
		}
	}
	return rest, top, nil
}

func (e *Exporter) restIn(page *listing, written uint64) (older *mark, lines []line) {
	for i := range page.Memories {
		switch m := &page.Memories[i]; {
		case m.Revision <= written:
		case m.inThread():
			lines = append(lines, e.lineOf(m, page.OwnerID, page.Epoch))
		default:
			lines = append(lines, line{Sighting: m.sighting(page.OwnerID, page.Epoch)})
		}
	}
	if page.Cursor != nil {
		older = &mark{cursor: *page.Cursor}
	}
	return older, lines
}
