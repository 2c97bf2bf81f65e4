package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// A list runs newest first, and an export oldest first. So it walks down keeping only
// the cursors, and comes back up reading each page anew: content that is kept would
// lapse. A memory that is written meanwhile has left its place for the head of the
// list, so the export goes down from there again until one page reaches what it has written.

// maxDescents is how often it does that before it concludes that the writers are
// faster. It then takes the rest in the order of a plain walk, which always ends.
const maxDescents = 4

var errOutrun = memory.Errorf(memory.NeedsFloor, "an owner is written to faster than it is exported, and below store floor 3 "+
	"that could leave out live memories; pause the writers, or upgrade and run `lethe floor raise --fleet store 3`")

// voidsCursors reports whether a walk below store floor 3 has met a rewrite, or a node of an older version.
func voidsCursors(err error) bool {
	return errors.Is(err, memory.NeedsFloor) || says(err, memory.InvalidRequest, "cursor is not one")
}

// A mark is where a page begins.
type mark struct {
	cursor string
	top    uint64 // the highest revision that can be in its place there
}

var head = mark{top: math.MaxUint64}

// An exportPage has either lines to write, or older memories that must be written first.
type exportPage struct {
	older *mark
	lines []byte
	count int
	// It is from below store floor 3, where older nodes pass over what is rewritten before the next.
	mayMiss bool
}

// walk writes all of an owner's memories that are live throughout.
func (e *Exporter) walk(ctx context.Context, owner string) error {
	var written uint64 // every revision up to here is
	for marks, descents := []mark{head}, 0; descents <= maxDescents; {
		at := marks[len(marks)-1]
		page, err := e.read(ctx, owner, at.cursor, func(page *api.Page) exportPage { return e.inPlace(page, at, written) })
		if voidsCursors(err) && at != head {
			marks, descents = marks[:1], descents+1
			continue
		} else if err != nil {
			return err
		}
		if page.older != nil {
			if marks = append(marks, *page.older); at == head {
				descents++
			}
			continue
		}
		if err := e.write(page); err != nil || at == head {
			return err
		}
		marks, written = marks[:len(marks)-1], at.top
	}
	for at := &head; at != nil; {
		page, err := e.read(ctx, owner, at.cursor, func(page *api.Page) exportPage {
			out := e.linesOf(page, written, head.top)
			if page.Cursor != nil {
				out.older, out.mayMiss = &mark{cursor: *page.Cursor}, page.Memories[0].ForExport == nil
			}
			return out
		})
		if page.mayMiss {
			return errOutrun
		} else if err == nil {
			err = e.write(page)
		}
		if err != nil {
			return err
		}
		at = page.older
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
	return e.linesOf(page, written, at.top)
}

func (e *Exporter) linesOf(page *api.Page, above, top uint64) (out exportPage) {
	for _, m := range slices.Backward(page.Memories) {
		if above < m.Revision && m.Revision <= top {
			out.lines, out.count = api.AppendLine(out.lines, api.LineOf(e.cluster, &m, page.Epoch)), out.count+1
		}
	}
	return out
}

func (e *Exporter) write(page exportPage) error {
	if _, err := e.Out.Write(page.lines); err != nil {
		return err
	}
	if page.count > 0 && !e.ownerCounted {
		e.Owners, e.ownerCounted = e.Owners+1, true
	}
	if e.Memories += page.count; e.Progress != nil {
		e.Progress(e.Exported)
	}
	return nil
}

// read prepares a page while it is valid, and asks for smaller ones if it cannot.
func (e *Exporter) read(ctx context.Context, owner, cursor string, prepare func(*api.Page) exportPage) (out exportPage, err error) {
	for {
		list := &api.List{Selection: api.Selection{Owner: owner, Limit: new(e.pageSize), WithEmbeddings: true}, Cursor: cursor}
		err = e.Gateway.Send(ctx, remote.Request{Path: api.PathList, Body: list, Validity: wire.MaxValidity}, func(reply []byte) error {
			var page api.Page
			if err := json.Unmarshal(reply, &page); err != nil {
				return err
			}
			out = prepare(&page)
			return nil
		})
		if !errors.Is(err, remote.ErrLapsed) || e.pageSize == 1 {
			return out, err
		}
		e.pageSize = max(1, e.pageSize/4)
	}
}
