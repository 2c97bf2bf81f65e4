package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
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
	records wire.Records
	ownerID client.OwnerID
	// The read, unless it was a get.
	list   *api.List
	search *api.Search
}

// repeat returns a part of the read.
func (c *call) repeat(f *finding, skip, limit int) client.Operation {
	if f.list != nil {
		part := c.listRequest(f.list)
		part.Owner, part.Offset, part.Limit = "", part.Offset+skip, limit
		part.RefreshTTL, part.WithEmbeddings = false, false
		return part
	}
	part := c.searchRequest(f.search)
	part.Owner, part.Offset, part.Limit = "", part.Offset+skip, limit
	part.RefreshTTL, part.WithEmbeddings = false, false
	return part
}

func (c *call) batchLives(operations []api.Operation, results []client.OperationResult, packed []wire.Records) recheck {
	var epoch uint64 // all reads of a batch have the same
	all := make([]finding, 0, len(results))
	for i, r := range results {
		f := finding{records: packed[i], list: operations[i].List, search: operations[i].Search}
		switch {
		case r.Get != nil:
			epoch, f.ownerID = r.Get.Epoch, r.Get.OwnerID
		case r.List != nil:
			epoch, f.ownerID = r.List.Epoch, r.List.OwnerID
		case r.Search != nil:
			epoch, f.ownerID = r.Search.Epoch, r.Search.OwnerID
		default:
			continue
		}
		all = append(all, f)
	}
	return c.memoriesLive(epoch, all...)
}

// memoriesLive takes what was found of one owner, and the epoch at which it was read.
func (c *call) memoriesLive(epoch uint64, findings ...finding) recheck {
	return func(ctx context.Context) ([]client.Validity, error) {
		var ownerID client.OwnerID // all findings that hold anything have the same
		doubted := map[memory.Source]*memory.Record{}
		var parts []lookup
		for _, f := range findings {
			shown := unpack(f.records)
			for i := range shown {
				ownerID, doubted[sourceOf(&shown[i])] = f.ownerID, &shown[i]
			}
			parts = append(parts, c.parts(&f, shown)...)
		}
		validities, err := c.repeatReads(ctx, parts, func(now *memory.Record, of client.OwnerID) {
			if name := sourceOf(now); doubted[name] != nil && sightingOf(doubted[name], ownerID).SameWrite(sightingOf(now, of)) {
				delete(doubted, name)
			}
		})
		if err != nil {
			return nil, err
		}
		var gets []lookup
		for _, m := range doubted {
			gets = append(gets, lookup{client.GetRequest{Namespace: m.Namespace.Labels(), Key: m.Key}, m, bytesOf(m)})
		}
		for _, group := range inGroups(gets) {
			batch, packed, err := c.lookUp(ctx, group)
			if err != nil {
				return nil, err
			}
			for i, result := range batch.Results {
				var now *memory.Sighting
				if found := unpack(packed[i]); len(found) > 0 {
					now = sightingOf(&found[0], result.Get.OwnerID)
				}
				maybeErased := result.Get.Epoch != epoch || result.Get.EpochLowered
				if was := sightingOf(group[i].first, ownerID); !was.Stands(now, maybeErased, memory.TimeOf(c.client.Now())) {
					return nil, httpserver.ErrWithdrawn
				}
			}
			validities = append(validities, batch.Validity)
		}
		return validities, nil
	}
}

func sightingOf(m *memory.Record, ownerID client.OwnerID) *memory.Sighting {
	return &memory.Sighting{OwnerID: ownerID, Revision: m.Revision, FirstRevision: m.First, CreatedAt: m.CreatedAt, ExpiresAt: m.ExpiresAt}
}

// repeatReads tells what the lists and searches show now. It fails only if gets would too.
func (c *call) repeatReads(ctx context.Context, parts []lookup, shows func(*memory.Record, client.OwnerID)) (validities []client.Validity, _ error) {
	if c.misses == maxMisses {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, repeatPatience)
	defer cancel()
	for _, group := range inGroups(parts) {
		batch, packed, err := c.lookUp(ctx, group, client.MaxReplyBytes(2*bytesIn(group))) // larger memories may have come
		if errors.Is(err, memory.Overloaded) {
			return nil, err
		}
		if err != nil {
			c.misses++
			break
		}
		for i, result := range batch.Results {
			list, search := orZero(result.List), orZero(result.Search)
			for _, m := range unpack(packed[i]) {
				shows(&m, cmp.Or(list.OwnerID, search.OwnerID))
			}
		}
		validities = append(validities, batch.Validity)
	}
	return validities, nil
}

func (c *call) parts(f *finding, shown []memory.Record) (parts []lookup) {
	for from := 0; from < len(shown) && len(shown) > 1; {
		to, bytes := from, 0
		for ; to < len(shown) && bytes < recheckBytes; to++ {
			bytes += bytesOf(&shown[to])
		}
		parts, from = append(parts, lookup{c.repeat(f, from, to-from), &shown[from], bytes}), to
	}
	return parts
}

// A lookup is one operation of a recheck.
type lookup struct {
	operation client.Operation
	first     *memory.Record // of those that it looks for
	bytes     int            // of them all
}

func (c *call) lookUp(ctx context.Context, group []lookup, options ...client.CallOption) (client.BatchResult, []wire.Records, error) {
	operations := make([]client.Operation, len(group))
	for i := range group {
		operations[i] = group[i].operation
	}
	var packed []wire.Records
	options = append(options, client.ValidFor(client.MaxValidity), func(r *session.Request) { r.Packed = &packed })
	batch, err := c.client.Batch(ctx, group[0].first.Owner, operations, options...)
	return batch, packed, err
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
func bytesOf(m *memory.Record) int {
	bytes := 128 + len(m.Owner) + len(m.Key) + len(m.Value)
	for label := range m.Namespace.All() {
		bytes += 1 + len(label)
	}
	return bytes
}

func sourceOf(m *memory.Record) memory.Source {
	return memory.Source{Namespace: m.Namespace, Key: m.Key}
}
