package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// A list runs newest first, and an export oldest first. So it walks down keeping only
// the cursors, and comes back up reading each page anew: content that is kept would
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

// An exportPage has either lines to write, or older memories that must be written first.
type exportPage struct {
	older      *mark
	lines      []line
	validUntil time.Duration
}

// walk writes all of an owner's memories that are live throughout.
func (e *Exporter) walk(ctx context.Context, owner string) error {
	var written uint64 // every revision up to here is
	for marks, descents := []mark{head}, 0; descents <= maxDescents; {
		at := marks[len(marks)-1]
		page, err := e.read(ctx, owner, at.cursor, func(page *api.Page) exportPage { return e.inPlace(page, at, written) })
		if err != nil {
			return err
		}
		if page.older != nil {
			if marks = append(marks, *page.older); at == head {
				descents++
			}
			continue
		}
		if err := e.write(ctx, page.lines, page.validUntil); err != nil || at == head {
			return err
		}
		marks, written = marks[:len(marks)-1], at.top
	}
	return e.writeRest(ctx, owner, written)
}

// writeRest writes the memories above a revision. A plain walk always ends, but runs newest
// first. So it keeps only their names, and they are got again as they are written.
func (e *Exporter) writeRest(ctx context.Context, owner string, written uint64) error {
	var rest []line
	for at := &head; at != nil; {
		page, err := e.read(ctx, owner, at.cursor, func(page *api.Page) (out exportPage) {
			for i := range page.Memories {
				if m := &page.Memories[i]; m.Revision > written {
					out.lines = append(out.lines, line{Sighting: remote.SightingOf(m, page.Epoch)})
				}
			}
			if page.Cursor != nil {
				out.older = &mark{cursor: *page.Cursor}
			}
			return out
		})
		if err != nil {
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

// inPlace leaves out the memories that a walk shows last because they were rewritten.
func (e *Exporter) inPlace(page *api.Page, at mark, written uint64) exportPage {
	if page.Cursor != nil {
		if last := page.Memories[len(page.Memories)-1].Revision; written+1 < last && last <= at.top {
			return exportPage{older: &mark{*page.Cursor, last - 1}}
		}
	}
	var out exportPage
	for _, m := range slices.Backward(page.Memories) {
		if written < m.Revision && m.Revision <= at.top {
			out.lines = append(out.lines, e.lineOf(&m, page.Epoch))
		}
	}
	return out
}

// read prepares a page while it is valid, and asks for smaller ones if it cannot.
func (e *Exporter) read(ctx context.Context, owner, cursor string, prepare func(*api.Page) exportPage) (out exportPage, _ error) {
	for {
		list := &api.List{Selection: api.Selection{Owner: owner, Limit: new(e.pageSize), WithEmbeddings: true}, Cursor: cursor}
		take := func(reply []byte) error {
			var page api.Page
			if err := json.Unmarshal(reply, &page); err != nil {
				return err
			}
			if len(page.Memories) > 0 && page.Memories[0].ForExport == nil {
				return errOldCluster
			}
			out = prepare(&page)
			return e.checkLayout(&page)
		}
		shown, err := e.Gateway.Show(ctx, remote.Request{Path: api.PathList, Body: list, Validity: wire.MaxValidity}, take)
		if out.validUntil = shown.ValidUntil(); !errors.Is(err, remote.ErrLapsed) || e.pageSize == 1 {
			return out, err
		}
		e.pageSize = max(1, e.pageSize/4)
	}
}
