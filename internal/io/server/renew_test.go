package server_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestAGatewayRenewsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	d, ctx := openArchive(t, memory.DerivedVersion, dev.Config{Gateways: 1}), t.Context()
	gateway, err := remote.New(remote.Options{Endpoint: d.cluster.Endpoint(), Version: 2})
	d.ok(gateway, err)

	hour, far := note("chat/hour"), note("chat/far")
	hour.Lifetime, far.Lifetime = client.Lifetime{TTL: time.Hour}, client.Lifetime{ExpiresAt: memory.LastTime.UTC()}
	d.ok(d.Batch(ctx, diarist, []client.Operation{far, hour}))
	chat := client.ListRequest{Owner: diarist, Namespace: hour.Namespace}
	get := api.Get{Name: api.Name{Namespace: hour.Namespace, Key: hour.Key}, RefreshTTL: true}
	selection := api.Selection{Owner: diarist, Namespace: hour.Namespace, RefreshTTL: true}
	single := get
	single.Owner = diarist
	renewAll := func(keepsRevision bool) {
		for path, body := range map[string]any{
			api.PathGet:    &single,
			api.PathList:   &api.List{Selection: selection},
			api.PathSearch: &api.Search{Selection: selection, Query: "chat"},
			api.PathBatch:  &api.Batch{Owner: diarist, Operations: []api.Operation{{Get: &get}, {Erase: &api.Erase{Namespace: hour.Namespace, Key: new("none")}}}},
		} {
			before, err := d.List(ctx, chat)
			d.ok(before, err)
			d.ok(remote.Call[any](ctx, gateway, path, body))
			after, err := d.List(ctx, chat)
			d.ok(after, err)
			if was, is := before.Memories[0], after.Memories[0]; !is.ExpiresAt.After(was.ExpiresAt) || keepsRevision != (is.Revision == was.Revision) {
				t.Errorf("%s took %+v to %+v", path, was, is)
			}
			if len(after.Memories) != 2 || !after.Memories[1].ExpiresAt.Equal(far.Lifetime.ExpiresAt) {
				t.Fatalf("after %s, the records are %+v", path, after.Memories)
			}
		}
	}

	if _, err := d.List(ctx, client.ListRequest{Owner: diarist, RefreshTTL: true}); !errors.Is(err, client.ErrNeedsFloor) {
		t.Fatalf("below its floor, a renewal got %v", err)
	}
	renewAll(false)
	d.raise(memory.StoreFleet, memory.StrictVersion)
	renewAll(true)
}
