package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// All yields every record that a ListRequest covers, last written first, in
// pages of r.Limit (200 if zero) after a first of one. An error ends the sequence.
//
// Each record is valid as it is yielded, however slow the loop: a page that has
// lapsed is read again. The pages are not one snapshot. A record that is live
// throughout is yielded, and one that is rewritten before its turn comes last.
// None is yielded twice. In an order by key, none is yielded behind its turn.
// If a re-key gives the name to another owner meanwhile, it ends with ErrConflict.
func (c *Client) All(ctx context.Context, r ListRequest, options ...CallOption) iter.Seq2[Memory, error] {
	return func(yield func(Memory, error) bool) {
		r, first := r, r.Cursor
		r.Limit = cmp.Or(r.Limit, 200)
		done := yielded{order: r.Order, revisions: map[uint64]bool{}, records: map[identity]bool{}}
		var ownerID OwnerID
		paginate(first, options, func(cursor string, options []CallOption) (page[Memory], error) {
			if r.Cursor = cursor; cursor != first {
				r.Offset = 0
			}
			next := r
			if cursor == "" {
				next.Limit = 1 // if it lapsed half way, it could not be read again without newer records
			}
			list, err := c.List(ctx, next, options...)
			if ownerID = cmp.Or(ownerID, list.OwnerID); err == nil && list.OwnerID != ownerID {
				err = errAnotherOwner
			}
			return page[Memory]{slices.DeleteFunc(list.Memories, done.has), list.Cursor, list.Validity}, err
		}, func(m Memory, err error) bool {
			done.add(m)
			return yield(m, err)
		})
	}
}

var errAnotherOwner = memory.Errorf(ErrConflict, "a re-key has given the name to another owner since the first page; start again")

// yielded is what a walk has handed on. Nothing changes a record's first revision, but older
// nodes do not tell it. There a re-key keeps its revision, and a write keeps its identity.
type yielded struct {
	order Order
	last  Memory // its name, in an order by key; a page that is read again may have new records behind that

	revisions map[uint64]bool
	records   map[identity]bool
}

type identity struct {
	name    string
	created int64
}

func identityOf(m Memory) identity {
	return identity{strings.Join(m.Namespace, "\xff") + "\xff" + m.Key, m.CreatedAt.UnixMicro()}
}

func firstRevision(m Memory) uint64 { return cmp.Or(m.FirstRevision, m.Revision) }

func (y *yielded) add(m Memory) {
	if y.order != "" {
		y.last = Memory{Namespace: slices.Clone(m.Namespace), Key: m.Key}
		return
	}
	y.revisions[m.Revision], y.revisions[firstRevision(m)], y.records[identityOf(m)] = true, true, true
}

func (y *yielded) has(m Memory) bool {
	if y.last.Key != "" {
		side := cmp.Or(strings.Compare(m.Key, y.last.Key), slices.Compare(m.Namespace, y.last.Namespace))
		return side == 0 || (side < 0) == (y.order == ByKey)
	}
	return y.revisions[m.Revision] || y.revisions[firstRevision(m)] || y.records[identityOf(m)]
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
