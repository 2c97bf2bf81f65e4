package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A value may lack a renamed field, and shards do not count those that have it. So a dry run reads
// memories that would move, until it has seen each field or has spent this many calls.
const mostSampleCalls = 1000

// A fieldSample is that search.
type fieldSample struct {
	gateway         *remote.Gateway
	mapping         *rekey.Mapping
	namespace       []string // that holds all the old names
	unseen          map[string]string
	memories, calls int
}

// reportAbsentFields names the renamed fields that no memory seems to have.
func reportAbsentFields(ctx context.Context, gateway *remote.Gateway, spec wire.Migration) {
	mapping, refusal := rekey.Compile(spec)
	if refusal != nil { // the cluster has accepted it, so this binary is older
		return
	}
	s := fieldSample{gateway: gateway, mapping: mapping, namespace: fixedLabels(spec.From), unseen: maps.Clone(spec.Fields)}
	if err := s.readOwners(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "Warning: the spelling of --field is unchecked, since no memories could be read: %s\n", show.Safe(err.Error()))
		return
	}
	for _, field := range slices.Sorted(maps.Keys(s.unseen)) {
		fmt.Fprintf(os.Stderr, "Warning: the field %+q is in none of a sample of %s that would move. Check its spelling.\n", field, show.Count(s.memories, "memory", "memories"))
	}
}

// fixedLabels returns those of a pattern's namespace that come before any variable.
func fixedLabels(pattern wire.Pattern) []string {
	if pattern.Namespace == nil {
		return nil
	}
	labels := *pattern.Namespace
	if first := slices.IndexFunc(labels, func(label string) bool { return strings.ContainsAny(label, "{}*") }); first >= 0 {
		return labels[:first]
	}
	return labels
}

func (s *fieldSample) isDone() bool { return len(s.unseen) == 0 || s.calls >= mostSampleCalls }

func (s *fieldSample) readOwners(ctx context.Context) error {
	request := api.ListOwners{Limit: new(wire.MaxLimit)}
	for ; !s.isDone(); s.calls++ {
		page, err := remote.Call[api.Owners](ctx, s.gateway, api.PathOwners, &request)
		if err != nil {
			return err
		}
		for _, owner := range page.Owners {
			if err := s.readOwner(ctx, owner); err != nil {
				return err
			}
		}
		if page.Cursor == nil {
			break
		}
		request.Cursor = *page.Cursor
	}
	return nil
}

func (s *fieldSample) readOwner(ctx context.Context, owner string) error {
	if s.mapping.RenamesOwners() && s.mapping.OwnerSide(owner) != rekey.Old {
		return nil
	}
	request := api.List{Selection: api.Selection{Owner: owner, Namespace: s.namespace, Limit: new(100)}}
	for !s.isDone() {
		s.calls++
		page, err := remote.Call[api.Page](ctx, s.gateway, api.PathList, &request)
		if err != nil {
			return err
		}
		for i := range page.Memories {
			s.note(owner, &page.Memories[i])
		}
		if page.Cursor == nil {
			break
		}
		request.Cursor = *page.Cursor
	}
	return nil
}

func (s *fieldSample) note(owner string, found *api.Memory) {
	name := memory.Name{Owner: owner, Namespace: memory.NewNamespace(found.Namespace...), Key: found.Key}
	if s.mapping.Side(name) != rekey.Old {
		return
	}
	s.memories++
	for field := range gjson.ParseBytes(found.Value).Map() {
		delete(s.unseen, field)
	}
}
