package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/httpserver"
)

// A key pays for each operation, and a list of a thousand memories is one. So a recheck of memories
// first repeats their read, without its renewal, and gets by name only those that it shows no more.

const (
	// A recheck asks for so much at a time.
	recheckOps, recheckBytes = 100, 1 << 20
	// Repeats that take longer leave too little of their validity. A scan can, where gets do not.
	repeatPatience = client.MaxValidity / 2
	maxMisses      = 3
)

// A finding is what one read returned.
type finding struct {
	memories []client.Memory
	ownerID  client.OwnerID
	repeat   func(skip, limit int) client.Operation // a part of that read
}

func gotten(found *client.GetResult) finding {
	if found.Memory == nil {
		return finding{}
	}
	return finding{memories: []client.Memory{*found.Memory}, ownerID: found.OwnerID}
}

func (c *call) listed(list api.List, found *client.ListResult) finding {
	list.RefreshTTL, list.WithEmbeddings = false, false
	return finding{found.Memories, found.OwnerID, func(skip, limit int) client.Operation {
		part := c.listRequest(&list)
		part.Owner, part.Offset, part.Limit = "", list.Offset+skip, limit
		return part
	}}
}

func (c *call) searched(search api.Search, found *client.SearchResult) finding {
	search.RefreshTTL, search.WithEmbeddings = false, false
	return finding{found.Memories, found.OwnerID, func(skip, limit int) client.Operation {
		part := c.searchRequest(&search)
		part.Owner, part.Offset, part.Limit = "", search.Offset+skip, limit
		return part
	}}
}

func (c *call) batchLives(operations []api.Operation, batch *client.BatchResult) recheck {
	var epoch uint64 // all reads of a batch have the same
	var all []finding
	for i, r := range batch.Results {
		switch {
		case r.Get != nil:
			epoch, all = r.Get.Epoch, append(all, gotten(r.Get))
		case r.List != nil:
			epoch, all = r.List.Epoch, append(all, c.listed(*operations[i].List, r.List))
		case r.Search != nil:
			epoch, all = r.Search.Epoch, append(all, c.searched(*operations[i].Search, r.Search))
		}
	}
	return c.memoriesLive(epoch, all...)
}

// memoriesLive takes what was found of one owner, and the epoch at which it was read.
func (c *call) memoriesLive(epoch uint64, findings ...finding) recheck {
	return func(ctx context.Context) ([]client.Validity, error) {
		var ownerID client.OwnerID // all findings that hold anything have the same
		doubted := map[memory.Source]*client.Memory{}
		for _, f := range findings {
			for i := range f.memories {
				ownerID, doubted[sourceOf(&f.memories[i])] = f.ownerID, &f.memories[i]
			}
		}
		validities, err := c.repeatReads(ctx, findings, func(now *client.Memory, of client.OwnerID) {
			if name := sourceOf(now); doubted[name] != nil && sightingOf(doubted[name], ownerID).SameWrite(sightingOf(now, of)) {
				delete(doubted, name)
			}
		})
		if err != nil {
			return nil, err
		}
		var gets []lookup
		for _, m := range doubted {
			gets = append(gets, lookup{client.GetRequest{Namespace: m.Namespace, Key: m.Key}, m, bytesOf(m)})
		}
		for _, group := range inGroups(gets) {
			batch, err := c.lookUp(ctx, group)
			if err != nil {
				return nil, err
			}
			for i, result := range batch.Results {
				was, now := sightingOf(group[i].first, ownerID), sightingOf(result.Get.Memory, result.Get.OwnerID)
				if !was.Stands(now, result.Get.Epoch != epoch, memory.TimeOf(c.client.Now())) {
					return nil, httpserver.ErrWithdrawn
				}
			}
			validities = append(validities, batch.Validity)
		}
		return validities, nil
	}
}

func sightingOf(m *client.Memory, ownerID client.OwnerID) *memory.Sighting {
	if m == nil {
		return nil
	}
	s := &memory.Sighting{OwnerID: ownerID, Revision: m.Revision, FirstRevision: m.FirstRevision, CreatedAt: memory.TimeOf(m.CreatedAt), ExpiresAt: memory.UntilErased}
	if !m.UntilErased {
		s.ExpiresAt = memory.TimeOf(m.ExpiresAt)
	}
	return s
}

// repeatReads tells what the lists and searches show now. It fails only if gets would too.
func (c *call) repeatReads(ctx context.Context, findings []finding, shows func(*client.Memory, client.OwnerID)) (validities []client.Validity, _ error) {
	if c.misses == maxMisses {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, repeatPatience)
	defer cancel()
	var parts []lookup
	for _, f := range findings {
		parts = append(parts, f.parts()...)
	}
	for _, group := range inGroups(parts) {
		batch, err := c.lookUp(ctx, group, client.MaxReplyBytes(2*bytesIn(group))) // larger memories may have come
		if errors.Is(err, memory.Overloaded) {
			return nil, err
		}
		if err != nil {
			c.misses++
			break
		}
		for _, result := range batch.Results {
			list, search := orZero(result.List), orZero(result.Search)
			for _, m := range slices.Concat(list.Memories, search.Memories) {
				shows(&m, cmp.Or(list.OwnerID, search.OwnerID))
			}
		}
		validities = append(validities, batch.Validity)
	}
	return validities, nil
}

func (f finding) parts() (parts []lookup) {
	for from := 0; from < len(f.memories) && len(f.memories) > 1; {
		to, bytes := from, 0
		for ; to < len(f.memories) && bytes < recheckBytes; to++ {
			bytes += bytesOf(&f.memories[to])
		}
		parts, from = append(parts, lookup{f.repeat(from, to-from), &f.memories[from], bytes}), to
	}
	return parts
}

// A lookup is one operation of a recheck.
type lookup struct {
	operation client.Operation
	first     *client.Memory // of those that it looks for
	bytes     int            // of them all
}

func (c *call) lookUp(ctx context.Context, group []lookup, options ...client.CallOption) (client.BatchResult, error) {
	operations := make([]client.Operation, len(group))
	for i := range group {
		operations[i] = group[i].operation
	}
	return c.client.Batch(ctx, group[0].first.Owner, operations, append(options, client.ValidFor(client.MaxValidity))...)
}

func inGroups(all []lookup) (groups [][]lookup) {
	for len(all) > 0 {
		count := 0
		for bytes := 0; count < min(len(all), recheckOps) && bytes < recheckBytes; count++ {
			bytes += all[count].bytes
		}
		groups, all = append(groups, all[:count]), all[count:]
	}
	return groups
}

func bytesIn(group []lookup) (bytes int) {
	for i := range group {
		bytes += group[i].bytes
	}
	return bytes
}

// bytesOf is about what a memory takes in a node's reply.
func bytesOf(m *client.Memory) int {
	bytes := 128 + len(m.Owner) + len(m.Key) + len(m.Value)
	for _, label := range m.Namespace {
		bytes += 1 + len(label)
	}
	return bytes
}

func sourceOf(m *client.Memory) memory.Source {
	return memory.Source{Namespace: memory.NewNamespace(m.Namespace...), Key: m.Key}
}
