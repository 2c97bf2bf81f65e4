package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
)

// All yields every record that a ListRequest covers, last written first, in
// pages of r.Limit (200 if zero). An error ends the sequence.
//
// Each record is valid as it is yielded, however slow the loop: a page that has
// lapsed is read again. The pages are not one snapshot. A record that is written
// meanwhile moves to the front, where All has already been.
func (c *Client) All(ctx context.Context, r ListRequest, options ...CallOption) iter.Seq2[Memory, error] {
	return func(yield func(Memory, error) bool) {
		r, last := r, uint64(math.MaxUint64)
		r.Limit = cmp.Or(r.Limit, 200)
		paginate(r.Cursor, options, func(cursor string, options []CallOption) (page[Memory], error) {
			r.Cursor = cursor
			list, err := c.List(ctx, r, options...)
			unseen := slices.DeleteFunc(list.Memories, func(m Memory) bool { return m.Revision >= last })
			return page[Memory]{unseen, list.Cursor, list.Validity}, err
		}, func(m Memory, err error) bool {
			last = m.Revision
			return yield(m, err)
		})
	}
}

// AllOwners yields every owner that has a live record, under the same terms as All.
func (c *Client) AllOwners(ctx context.Context, options ...CallOption) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		seen := map[string]bool{} // since the last page that had nothing to skip
		previous := ""
		paginate("", options, func(cursor string, options []CallOption) (page[string], error) {
			list, err := c.Owners(ctx, OwnersRequest{Cursor: cursor}, options...)
			unseen := slices.DeleteFunc(list.Owners, func(owner string) bool { return seen[owner] })
			if cursor != previous && len(unseen) == len(list.Owners) {
				clear(seen)
			}
			previous = cursor
			return page[string]{unseen, list.Cursor, list.Validity}, err
		}, func(owner string, err error) bool {
			seen[owner] = true
			return yield(owner, err)
		})
	}
}

type page[T any] struct {
	items    []T // less those already yielded
	next     string
	validity Validity
}

func paginate[T any](cursor string, options []CallOption, read func(string, []CallOption) (page[T], error), yield func(T, error) bool) {
	patient := append(slices.Clip(options), ValidFor(MaxValidity))
	for {
		p, err := read(cursor, options)
		if err != nil {
			yield(*new(T), err)
			return
		}
		for ; len(p.items) > 0 && !p.validity.Lapsed(); p.items = p.items[1:] {
			if !yield(p.items[0], nil) {
				return
			}
		}
		switch {
		case len(p.items) > 0:
			options = patient
		case p.next == "":
			return
		default:
			cursor = p.next
		}
	}
}
