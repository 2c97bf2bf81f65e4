package gateway

import (
	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A ranking reads one search in pages. Those have only offsets, and each memory that goes moves the
// later ones up. So a page overlaps those before it, and counts only if it begins with one that they had.
type ranking struct {
	read   api.Search
	passed int             // places after the read's offset
	met    map[uint64]bool // by revision
}

const leastOverlap = 32

// next returns a page with about so many further memories. It has an empty cursor if there may be more.
func (r *ranking) next(count int, search func(*api.Search) (*api.Page, error)) (*api.Page, error) {
	for overlap := leastOverlap; ; overlap *= 4 {
		read, back := r.read, min(overlap, r.passed)
		read.Offset, read.Limit = read.Offset+r.passed-back, new(min(count+back, client.MaxLimit))
		page, err := search(&read)
		if err != nil {
			return nil, err
		}
		if back < r.passed && (len(page.Memories) == 0 || !r.met[page.Memories[0].Revision]) {
			continue
		}
		if r.passed += len(page.Memories) - back; len(page.Memories) == *read.Limit {
			page.Cursor = new("")
		}
		for i := range page.Memories {
			r.met[page.Memories[i].Revision] = true
		}
		return page, nil
	}
}
