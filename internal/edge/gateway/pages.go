package gateway

import (
	"context"
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// LangGraph's callers have no cursor, and take a short page for the last. So one reply may hold many of the store's pages.

const maxPageBytes = 24 << 20

// allPages runs a search, or a list if it has no query, until its limit is met.
func (c *call) allPages(ctx context.Context, read api.Search) (all []api.Memory, _ error) {
	limit, size, cursor := *read.Limit, 0, ""
	met := map[memory.Source]bool{} // pages may overlap
	var pages []*api.Page
	for r := (&ranking{read: read, met: map[uint64]bool{}}); ; {
		page, err := c.nextPage(ctx, r, cursor, min(limit-len(all), client.MaxLimit))
		if err != nil {
			return nil, err
		}
		if pages = append(pages, page); len(pages) == 1 && (page.Cursor == nil || len(page.Memories) == limit) {
			return page.Memories, nil
		}
		for _, m := range page.Memories {
			if name := (memory.Source{Namespace: memory.NewNamespace(m.Namespace...), Key: m.Key}); !met[name] && len(all) < limit {
				all, met[name], size = append(all, m), true, size+leastRecordBytes+len(m.Value)
			}
		}
		if page.Memories = nil; page.Cursor == nil || len(all) == limit {
			return all, c.relyOnPages(ctx, read.Selection, pages, all)
		}
		if size > maxPageBytes {
			return nil, memory.Errorf(memory.TooLarge, "the reply would hold more than %d bytes; lower the limit", maxPageBytes)
		}
		if cursor = *page.Cursor; !c.awaitPages(ctx, len(pages)) {
			return nil, errNoRoomForReply
		}
	}
}

// awaitPages lets only a few calls at a time hold many pages. It reports whether this one may go on.
func (c *call) awaitPages(ctx context.Context, held int) bool {
	if held != 2 {
		return true
	}
	c.room.ticket.Leave()
	c.room.lean = false
	return c.awaitBulk(ctx, c.gates.replies, &c.room.ticket, min(maxPageBytes, c.gates.replies.Limit()/4), replyPatience)
}

// nextPage goes on from a list's cursor, or else through the ranking.
func (c *call) nextPage(ctx context.Context, r *ranking, cursor string, count int) (*api.Page, error) {
	if r.read.Query == "" {
		list := &api.List{Selection: r.read.Selection, Cursor: cursor}
		if list.Limit = &count; cursor == "" {
			list.Offset = r.read.Offset
		}
		return c.list(ctx, list)
	}
	return r.next(count, func(read *api.Search) (*api.Page, error) {
		hits, err := c.search(ctx, read)
		if err != nil {
			return nil, err
		}
		return &api.Page{Memories: hits.Memories, OwnerID: hits.OwnerID, Era: hits.Era}, nil
	})
}

// relyOnPages has one short read confirm them all. To read each again could take longer than the first is valid.
func (c *call) relyOnPages(ctx context.Context, of api.Selection, pages []*api.Page, shown []api.Memory) error {
	request := client.RevisionsRequest{Owner: of.Owner, Namespace: of.Namespace, From: shown[0].Revision}
	revisions := make([]uint64, len(shown))
	for i := range shown {
		revisions[i], request.From = shown[i].Revision, min(request.From, shown[i].Revision)
	}
	eachPage := c.rechecks
	c.rechecks = []recheck{func(ctx context.Context) ([]client.Validity, error) {
		live, err := c.client.Revisions(ctx, request, client.ValidFor(client.MaxValidity))
		rekeyed := slices.ContainsFunc(pages, func(p *api.Page) bool { return p.OwnerID != live.OwnerID || p.Era != live.Era })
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

func (c *call) allNamespaces(ctx context.Context, list api.ListNamespaces, limit int) (all [][]string, _ error) {
	for {
		list.Limit = new(min(limit-len(all), client.MaxLimit))
		page, err := c.namespaces(ctx, &list)
		if all = append(all, page.Namespaces...); err != nil || page.Cursor == nil || len(all) == limit {
			return all, err
		}
		list.Cursor, list.Offset = *page.Cursor, 0
	}
}
