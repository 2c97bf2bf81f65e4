package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/store/search"
)

// LangGraph's callers have no cursor, and take a short page for the last. So one reply may hold many of the store's pages.

const maxPageBytes = 24 << 20

var errReplyTooLarge = memory.Errorf(memory.TooLarge, "the reply would hold more than %d bytes; lower the limit", maxPageBytes)

type unpackedPage = api.PageOf[[]memory.Record]

// A reading is one pass through the pages of a list or a search.
type reading struct {
	memories []memory.Record
	pages    []*unpackedPage
}

// allPages runs a search, or a list if it has no query, until its limit is met.
func (c *call) allPages(ctx context.Context, read api.Search) (_ []memory.Record, err error) {
	var r reading
	if read.Query == "" {
		r, err = c.readPages(ctx, &read, client.MaxLimit)
	} else {
		r, err = steadyReading(func(first int) (reading, error) { return c.readPages(ctx, &read, first) })
	}
	if err != nil || len(r.pages) == 1 {
		return r.memories, err
	}
	return r.memories, c.relyOnPages(ctx, read.Selection, r.pages, r.memories)
}

// readPages begins with a page of count memories. The call then relies on no earlier reading.
func (c *call) readPages(ctx context.Context, read *api.Search, count int) (r reading, _ error) {
	c.validity, c.rechecks = nil, nil
	limit, size, cursor := *read.Limit, 0, ""
	met := map[memory.Source]bool{} // a list may show a rewritten memory again
	for ; ; count = client.MaxLimit {
		page, err := c.nextPage(ctx, read, cursor, len(r.memories), min(limit-len(r.memories), count))
		if err != nil {
			return reading{}, err
		}
		if r.pages = append(r.pages, page); len(r.pages) == 1 && (page.Cursor == nil || len(page.Memories) == limit) {
			return reading{page.Memories, r.pages}, nil
		}
		for _, m := range page.Memories {
			if name := (memory.Source{Namespace: m.Namespace, Key: m.Key}); !met[name] {
				r.memories, met[name], size = append(r.memories, m), read.Query == "", size+leastRecordBytes+len(m.Value)
			}
		}
		if page.Memories = nil; page.Cursor == nil || len(r.memories) == limit {
			return r, nil
		}
		if size > maxPageBytes {
			return reading{}, errReplyTooLarge
		}
		cursor = *page.Cursor
		if len(r.pages) == 2 && !c.awaitPages(ctx) {
			return reading{}, errNoRoomForReply
		}
	}
}

// awaitPages lets only a few calls at a time hold many pages. It reports whether this one may go on.
func (c *call) awaitPages(ctx context.Context) bool {
	c.room.ticket.Leave()
	c.room.lean = false
	return c.awaitBulk(ctx, c.gates.replies, &c.room.ticket, min(maxPageBytes, c.gates.replies.Limit()/4), replyPatience)
}

// nextPage goes on from a list's cursor, or past so many of a search's hits. A search's full page has an empty cursor.
func (c *call) nextPage(ctx context.Context, read *api.Search, cursor string, passed, count int) (*unpackedPage, error) {
	if read.Query == "" {
		list := &api.List{Selection: read.Selection, Cursor: cursor}
		if list.Limit = &count; cursor == "" {
			list.Offset = read.Offset
		}
		listed, err := c.list(ctx, list)
		return &unpackedPage{Memories: unpack(listed.Memories.Records), Cursor: listed.Cursor, OwnerID: listed.OwnerID, Era: listed.Era}, err
	}
	next := *read
	next.Offset, next.Limit = read.Offset+passed, &count
	hits, err := c.search(ctx, &next)
	if err != nil {
		return nil, err
	}
	read.Embedding, read.EmbeddingModel = next.Embedding, next.EmbeddingModel // computed anew, it could rank otherwise
	page := &unpackedPage{Memories: unpack(hits.Memories.Records), OwnerID: hits.OwnerID, Era: hits.Era}
	if len(page.Memories) == count {
		page.Cursor = new("")
	}
	return page, nil
}

// relyOnPages has one short read confirm them all. To read each again could take longer than the first is valid.
func (c *call) relyOnPages(ctx context.Context, of api.Selection, pages []*unpackedPage, shown []memory.Record) error {
	request := client.RevisionsRequest{Owner: of.Owner, Namespace: of.Namespace, From: shown[0].Revision}
	revisions := make([]uint64, len(shown))
	for i := range shown {
		revisions[i], request.From = shown[i].Revision, min(request.From, shown[i].Revision)
	}
	eachPage := c.rechecks
	c.rechecks = []recheck{func(ctx context.Context) ([]client.Validity, error) {
		live, err := c.client.Revisions(ctx, request, client.ValidFor(client.MaxValidity))
		rekeyed := slices.ContainsFunc(pages, func(p *unpackedPage) bool { return p.OwnerID != live.OwnerID || p.Era != live.Era })
		if err != nil || rekeyed || slices.ContainsFunc(revisions, func(revision uint64) bool { return !live.Has(revision) }) {
			return recheckAll(ctx, eachPage)
		}
		return []client.Validity{live.Validity}, nil
	}}
	if c.validity.Remaining() > c.validity.Granted/2 {
		return nil
	}
	if err := c.revalidate(ctx); memory.CodeOf(err) != "" {
		return err
	}
	return nil // if one has gone, the reply lapses, and is read anew
}

// fewNamespacesBytes need no room of their own. Most pages of namespaces are small, and a suffix may keep little of many.
const fewNamespacesBytes = 1 << 20

func (d *Doors) mostNamespacesBytes() int { return cmp.Or(d.namespacesBytes, maxPageBytes) }

// allNamespaces lists until it has so many. If keep is not nil, it is asked of each in order, and only those that it accepts count.
func (c *call) allNamespaces(ctx context.Context, list api.ListNamespaces, limit int, keep func(labels []string) bool) (all [][]string, _ error) {
	for size := 0; ; {
		list.Limit = new(client.MaxLimit)
		if keep == nil {
			list.Limit = new(min(limit-len(all), client.MaxLimit))
		}
		page, err := c.someNamespaces(ctx, &list, keep)
		if err != nil {
			return nil, err
		}
		heldFew := size <= fewNamespacesBytes
		for _, labels := range page.Namespaces[:min(len(page.Namespaces), limit-len(all))] {
			all, size = append(all, labels), size+search.LabelBytes(labels)
		}
		switch {
		case size > c.doors.mostNamespacesBytes():
			return nil, errReplyTooLarge
		case page.Cursor == nil || len(all) == limit:
			return all, nil
		case heldFew && size > fewNamespacesBytes && !c.awaitPages(ctx):
			return nil, errNoRoomForReply
		}
		list.Cursor, list.Offset = *page.Cursor, 0
	}
}

// copiesOf returns the namespaces that keep accepts. They share no memory with their page.
func copiesOf(page [][]string, keep func(labels []string) bool) (kept [][]string) {
	for _, labels := range page {
		if keep(labels) {
			kept = append(kept, memory.NewNamespace(labels...).Labels())
		}
	}
	return kept
}
