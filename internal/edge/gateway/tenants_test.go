package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAConfinedKeyDoesNotFollowARetiredNameToAnotherTenant(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, dev.Config{Shards: 2}), devtest.Context(t)
	anyone := devtest.Dial(t, cluster, client.Options{})
	withKey := func(by *client.Client, spec client.KeySpec) *client.Client {
		secret, _, err := by.CreateKey(ctx, spec)
		if err != nil {
			t.Fatal(err)
		}
		return anyone.WithKey(secret)
	}
	all := []client.Role{client.ReadRole, client.WriteRole, client.EraseRole}
	admin := withKey(anyone, client.KeySpec{Name: "root", Roles: append(all[:3:3], client.AdminRole)})
	acme := withKey(admin, client.KeySpec{Name: "acme", Roles: all, OwnerPrefix: "acme:"})

	until := func(state wire.MigrationState, ask func() (*client.MigrationStatus, error)) {
		devtest.Eventually(t, func() error {
			if status, err := ask(); err != nil || status.State != state {
				return fmt.Errorf("the migration is not %s: %+v, %w", state, status, err)
			}
			return nil
		})
	}
	rename := client.Migration{Name: "sale", Version: 2, From: client.Pattern{Owner: new("acme:{id}")}, To: client.Pattern{Owner: new("globex:{id}")}}
	until("moved", func() (*client.MigrationStatus, error) {
		return admin.StartMigration(ctx, rename, client.MigrationOptions{})
	})
	globex := withKey(admin, client.KeySpec{Name: "globex", Roles: all, OwnerPrefix: "globex:"})
	until("rolled_back", func() (*client.MigrationStatus, error) { return admin.RollBackMigration(ctx, rename.Name, false) })

	var users errgroup.Group
	for i := range 20 {
		users.Go(func() error {
			owner, retired, notes := fmt.Sprint("acme:", i), fmt.Sprint("globex:", i), []string{"notes"}
			put := client.PutRequest{Owner: owner, Namespace: notes, Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{UntilErased: true}}
			if _, err := acme.Put(ctx, put); err != nil {
				return err
			}
			_, byOwner := globex.EraseOwner(ctx, retired)
			_, byNamespace := globex.EraseNamespace(ctx, retired, notes)
			if !errors.Is(byOwner, memory.Forbidden) || !errors.Is(byNamespace, memory.Forbidden) {
				return fmt.Errorf("another tenant's erases got %w and %w", byOwner, byNamespace)
			}
			put.IfRevision = new(uint64(0))
			if _, err := acme.Put(ctx, put); !errors.Is(err, memory.RevisionMismatch) {
				return fmt.Errorf("the record is not in the way of a new one: %w", err)
			}
			if _, err := admin.ClearOwner(ctx, retired); err != nil {
				return err
			}
			_, err := acme.Put(ctx, put)
			return err
		})
	}
	if err := users.Wait(); err != nil {
		t.Error(err)
	}
}

// The operator's own app may have such a key, and a floor never falls.
func TestARaiseWaitsForAConfinedKeyUnlessToldToEvict(t *testing.T) {
	cluster, ctx := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Gateways: 1, Lease: time.Second}), devtest.Context(t)
	root, err := cluster.NewKey(ctx)
	if err != nil {
		t.Fatal(err)
	}
	admin := devtest.Dial(t, cluster, client.Options{APIKey: root, Version: 9})
	tenant, _, err := admin.CreateKey(ctx, client.KeySpec{Name: "acme", Roles: []client.Role{client.ReadRole}, OwnerPrefix: "acme:"})
	if err != nil {
		t.Fatal(err)
	}
	for _, way := range []client.Options{{Endpoint: cluster.Endpoint(), APIKey: tenant}, {Nodes: cluster.Addresses(), APIKey: tenant}} {
		if _, err := client.Dial(ctx, way); !errors.Is(err, client.ErrForbidden) || !strings.Contains(err.Error(), "WithKey") {
			t.Errorf("a Go client with its key gets %v", err)
		}
	}
	if err := admin.WithKey(tenant).Ping(ctx); err != nil {
		t.Errorf("a view with its key gets %v", err)
	}
	list := func(key, version string) (status int) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, cluster.Endpoint()+api.PathList, strings.NewReader(`{"owner": "acme:ada"}`))
		request.Header = http.Header{"X-Api-Key": {key}, api.HeaderVersion: {version}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	// rises reports whether the floor does, while the key calls at the version below.
	rises := func(within time.Duration, evict bool) bool {
		for began := time.Now(); time.Since(began) < within; time.Sleep(20 * time.Millisecond) {
			list(tenant, "1")
			if status, err := admin.RaiseFloor(ctx, memory.AppFleet, 2, evict); err != nil {
				t.Fatal(err)
			} else if status.Floor == 2 {
				return true
			}
		}
		return false
	}
	if list(tenant, "1") != http.StatusOK || rises(4*time.Second, false) {
		t.Error("the floor has shut out an app that still runs")
	}
	if !rises(30*time.Second, true) {
		t.Error("the floor waits for a lease that is evicted")
	}
}
