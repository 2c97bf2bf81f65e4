package transfer

import (
	"cmp"
	"context"
	"math"
	"slices"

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

func (e *Exporter) walk(ctx context.Context, page exportPage) (err error) {
	for s, descents := page.stretch, 0; ; {
		if err := cmp.Or(err, e.checkNames(page)); err != nil {
			return err
		}
		if page.older == nil {
			return e.write(ctx, page.lines, page.validUntil)
		}
		if s.at == head {
			descents++
		}
		if descents > maxDescents {
			return e.writeRest(ctx, s)
		}
		count := max(min(page.listed, page.listed*exportPageBytes/page.bytes), 1)
		if err := e.writeInPages(ctx, stretch{s.owner, *page.older, s.written, count}); err != nil {
			return err
		}
		s.written = page.older.top
		page, err = e.fetch(ctx, s) // only now, so that it has what has left the pages below
	}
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

// writeRest writes the memories above a revision. A plain walk always ends, but runs newest
// first. So it keeps only their names, and they are got again as they are written.
func (e *Exporter) writeRest(ctx context.Context, s stretch) error {
	var rest []line
	for at := &head; at != nil; {
		page, err := e.read(ctx, stretch{owner: s.owner, at: *at}, func(page *listing) (older *mark, lines []line) {
			for i := range page.Memories {
				if m := &page.Memories[i]; m.Revision > s.written {
					lines = append(lines, line{Sighting: m.sighting(page.OwnerID, page.Epoch)})
				}
			}
			if page.Cursor != nil {
				older = &mark{cursor: *page.Cursor}
			}
			return older, lines
		})
		if err := cmp.Or(err, e.checkNames(page)); err != nil {
			return err
		}
		rest, at = append(rest, page.lines...), page.older
	}
	slices.SortFunc(rest, func(a, b line) int { return cmp.Compare(a.Revision, b.Revision) })
	for lines := range slices.Chunk(rest, exportPageSize) {
		if err := e.write(ctx, slices.Clone(lines), 0); err != nil {
			return err
		}
	}
	return nil
}
