package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// Get reads one record. It is no error if there is none.
func (c *Client) Get(ctx context.Context, r GetRequest, options ...CallOption) (GetResult, error) {
	reserveStack()
	return one(ctx, c, r, options, answer.get)
}

// List reads one page of records, last written first. See All for every page.
func (c *Client) List(ctx context.Context, r ListRequest, options ...CallOption) (ListResult, error) {
	reserveStack()
	return one(ctx, c, r, options, answer.list)
}

// Search reads the records that best match a text, an embedding or both. It is exact.
func (c *Client) Search(ctx context.Context, r SearchRequest, options ...CallOption) (SearchResult, error) {
	reserveStack()
	return one(ctx, c, r, options, answer.search)
}

// Namespaces lists the namespaces that hold a live record.
func (c *Client) Namespaces(ctx context.Context, r NamespacesRequest, options ...CallOption) (NamespacesResult, error) {
	cursor, err := decodeOwnersCursor(r.Cursor)
	op := wire.Op{
		Kind:     wire.ListNamespaces,
		Prefix:   memory.NewNamespace(r.Prefix...),
		Suffix:   memory.NewNamespace(r.Suffix...),
		MaxDepth: r.MaxDepth,
		Limit:    cmp.Or(r.Limit, 100),
		Offset:   r.Offset,
		Cursor:   cursor,
	}
	return one(ctx, c, operation{op, r.Owner, err}, options, answer.namespaces)
}

// Locate reads the record that a migration's Collision points to, if it still lives.
func (c *Client) Locate(ctx context.Context, row RowRef, options ...CallOption) (GetResult, error) {
	return one(ctx, c, operation{Op: wire.Op{Kind: wire.Locate, Row: row}}, options, answer.get)
}

// Owners reads one page of owners. Without a Prefix, only the last can be empty. See AllOwners for every page.
func (c *Client) Owners(ctx context.Context, r OwnersRequest, options ...CallOption) (OwnersResult, error) {
	for {
		page, err := c.ownersOfShard(ctx, r, options)
		if err != nil || len(page.Owners) > 0 || page.Cursor == "" || r.Prefix != "" {
			return page, err
		}
		r.Cursor = page.Cursor
	}
}

func (c *Client) ownersOfShard(ctx context.Context, r OwnersRequest, options []CallOption) (OwnersResult, error) {
	// The cursor begins with the place at which the page does, whichever shard has it now.
	var place memory.Hash
	cursor, err := decodeCursor(r.Cursor)
	if err != nil || len(cursor) != 0 && len(cursor) < len(place) {
		return OwnersResult{}, errBadCursor
	}
	copy(place[:], cursor)

	op := wire.Op{Kind: wire.ListOwners, Key: r.Prefix, Limit: cmp.Or(r.Limit, 100), Cursor: cursor}
	options = append(slices.Clip(options), func(r *session.Request) { r.Place = place })
	return one(ctx, c, operation{Op: op}, options, func(a answer) (OwnersResult, error) {
		page := OwnersResult{Owners: make([]string, 0, a.Records.Len()), Cursor: encodeCursor(a.Cursor), Validity: a.validity}
		err := a.Records.Each(func(r memory.Record) { page.Owners = append(page.Owners, r.Owner) })
		return page, err
	})
}
