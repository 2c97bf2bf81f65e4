package remote

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrWithdrawn means that the rest of some output may no longer be shown.
var ErrWithdrawn = memory.Errorf(memory.Unavailable, "the output waited for its reader, and is cut short: a memory was erased or has expired, or was rewritten and the earlier value may have been; ask again")

// A Shown is a reply whose reader may take longer than any validity lasts.
type Shown struct {
	gateway *Gateway
	path    string
	reply
}

// ValidUntil is when the reply lapses, on host.Elapsed.
func (s *Shown) ValidUntil() time.Duration { return s.validUntil }

// Check returns nil if the reply's memories may be shown at the moment of its return.
// Once the reply has lapsed, it gets them again.
func (s *Shown) Check(ctx context.Context) error {
	if !s.lapsed() || s.path != api.PathGet && s.path != api.PathList && s.path != api.PathSearch {
		return nil
	}
	var body struct {
		api.Page
		Memory *api.Memory `json:"memory"`
	}
	if err := json.Unmarshal(s.body, &body); err != nil {
		return err
	}
	var all []Sighting
	if body.Memory != nil {
		body.Memories = append(body.Memories, *body.Memory)
	}
	for i := range body.Memories {
		all = append(all, SightingOf(&body.Memories[i], body.OwnerID, body.Epoch))
	}
	if len(all) == 0 {
		return nil
	}
	// In one request, since all must be valid at the same moment.
	now, validUntil, err := s.gateway.GetAgain(ctx, all, false)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(now, func(each Again) bool { return !each.Stands }) {
		return ErrWithdrawn
	}
	s.validUntil = validUntil
	return nil
}

// A Sighting is what it takes to tell whether a memory that was read may still be shown.
type Sighting struct {
	api.Name
	memory.Sighting
	epoch uint64
	Bytes int // about, in a reply
}

// SightingOf takes a memory, and the owner's id and epoch that its read gave.
func SightingOf(m *api.Memory, ownerID memory.Hash, epoch uint64) Sighting {
	const bytesPerFloat = 12 // in JSON
	return Sighting{m.Name, *sight(m, ownerID), epoch, len(m.Value) + bytesPerFloat*len(m.Embedding)*(1+len(m.MoreEmbeddings))}
}

func sight(m *api.Memory, ownerID memory.Hash) *memory.Sighting {
	if m == nil {
		return nil
	}
	s := &memory.Sighting{OwnerID: ownerID, Revision: m.Revision, FirstRevision: m.FirstRevision, CreatedAt: memory.TimeOf(m.CreatedAt), ExpiresAt: memory.UntilErased}
	if m.ExpiresAt != nil {
		s.ExpiresAt = memory.TimeOf(*m.ExpiresAt)
	}
	return s
}

func (s *Sighting) beside(now *api.Found, date time.Time) Again {
	latest := memory.TimeOf(date.Add(time.Second)) // a date is cut to seconds
	maybeErased := now.Epoch != s.epoch || now.EpochLowered
	return Again{*now, s.Stands(sight(now.Memory, now.OwnerID), maybeErased, latest), s.Outdated(latest)}
}

// An Again is what has the name of a Sighting now.
type Again struct {
	api.Found
	Stands   bool // what was read before may still be shown
	Outdated bool // the deadline that it showed may have passed
}

// GetAgain gets some of one owner's memories, and says when that lapses, on host.Elapsed.
func (g *Gateway) GetAgain(ctx context.Context, seen []Sighting, withEmbeddings bool) (now []Again, validUntil time.Duration, _ error) {
	batch := &api.Batch{Owner: seen[0].Owner}
	for i := range seen {
		get := &api.Get{Name: api.Name{Namespace: seen[i].Namespace, Key: seen[i].Key}, WithEmbeddings: withEmbeddings}
		batch.Operations = append(batch.Operations, api.Operation{Get: get})
	}
	var found api.Results[api.Found]
	shown, err := g.Show(ctx, Request{Path: api.PathBatch, Body: batch, Validity: wire.MaxValidity}, func(reply []byte) error {
		found.Results = nil
		return json.Unmarshal(reply, &found)
	})
	if err != nil {
		return nil, 0, err
	}
	if len(found.Results) != len(batch.Operations) {
		return nil, 0, fmt.Errorf("%s gave %d results for %d gets", g.Endpoint, len(found.Results), len(batch.Operations))
	}
	for i := range found.Results {
		now = append(now, seen[i].beside(&found.Results[i], shown.date))
	}
	return now, shown.validUntil, nil
}
