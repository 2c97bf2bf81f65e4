package gateway

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/templates"
)

// busyOwners are largeOwners who have written many turns since that memory.
type busyOwners struct{ largeOwners }

func (b busyOwners) List(ctx context.Context, r client.ListRequest, _ ...client.CallOption) (client.ListResult, error) {
	if len(r.Namespace) == 0 {
		return client.ListResult{Memories: slices.Repeat([]client.Memory{{Namespace: []string{"turns"}}}, r.Limit)}, nil
	}
	if r.Namespace[0] != b.largeOwners[0] {
		return client.ListResult{}, nil
	}
	return b.largeOwners.List(ctx, r)
}

func TestNewerMemoriesElsewhereHideNoneFromTheSample(t *testing.T) {
	for name, test := range map[string]struct {
		list   templates.List
		stored largeOwners
	}{
		"a store": {templates.List{Templates: []string{"facts/{owner}", "memories/{owner}"}}, largeOwners{"memories", "notes", memory.OwnerLabel}},
		"a saver": {templates.List{Templates: []string{"{owner}/{any}"}, Saver: true}, largeOwners{memory.Conversations, "chat/" + memory.OwnerLabel}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := (sampler{client: busyOwners{test.stored}}).check(t.Context(), test.list); !errors.Is(err, memory.InvalidRequest) {
				t.Errorf("the wrong templates of %s got %v", name, err)
			}
		})
	}
}
