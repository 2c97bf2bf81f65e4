package server_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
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
	renewAll := func() {
		for path, body := range map[string]any{
			api.PathGet:    &single,
			api.PathList:   &api.List{Selection: selection},
			api.PathSearch: &api.Search{Selection: selection, Query: "chat"},
			api.PathBatch:  &api.Batch{Owner: diarist, Operations: []api.Operation{{Get: &get}, {Erase: &api.Erase{Namespace: hour.Namespace, Key: new("none")}}}},
		} {
			// On a starved machine a batch's reply may lapse. It has renewed all the same, and one must come in time.
			devtest.Eventually(t, func() error {
				before, err := d.List(ctx, chat)
				d.ok(before, err)
				_, lapse := remote.Call[any](ctx, gateway, path, body)
				if lapse != nil && (path != api.PathBatch || !strings.Contains(lapse.Error(), "the batch was applied, but its reads lapsed")) {
					t.Fatal(lapse)
				}
				after, err := d.List(ctx, chat)
				d.ok(after, err)
				if was, is := before.Memories[0], after.Memories[0]; !is.ExpiresAt.After(was.ExpiresAt) || is.Revision != was.Revision {
					t.Errorf("%s took %+v to %+v", path, was, is)
				}
				if len(after.Memories) != 2 || !after.Memories[1].ExpiresAt.Equal(far.Lifetime.ExpiresAt) {
					t.Fatalf("after %s, the records are %+v", path, after.Memories)
				}
				return lapse
			})
		}
	}

	renewAll()
	d.raise(memory.StoreFleet, memory.StoreVersion)
	renewAll()
}

func TestARenewalKeepsTheRecordsOwnLifetime(t *testing.T) {
	t.Parallel()
	d, ctx := openArchive(t, memory.DerivedVersion, dev.Config{Gateways: 1}), t.Context()
	gateway, err := remote.New(remote.Options{Endpoint: d.cluster.Endpoint(), Version: 2})
	d.ok(gateway, err)

	kept, day, far := note("chat/kept"), note("chat/day"), note("chat/far")
	day.Lifetime, far.Lifetime = client.Lifetime{TTL: 24 * time.Hour}, client.Lifetime{ExpiresAt: memory.LastTime.UTC()}
	d.ok(d.Batch(ctx, diarist, []client.Operation{kept, day, far}))
	list := func() map[string]client.Memory {
		result, err := d.List(ctx, client.ListRequest{Owner: diarist, Namespace: kept.Namespace})
		d.ok(result, err)
		byKey := map[string]client.Memory{}
		for _, m := range result.Memories {
			byKey[m.Key] = m
		}
		return byKey
	}

	d.limit(time.Hour, kept.Namespace...)
	before, began := list(), d.Now()
	d.ok(remote.Call[any](ctx, gateway, api.PathList, &api.List{Selection: api.Selection{Owner: diarist, Namespace: kept.Namespace, RefreshTTL: true}}))
	renewed := list()
	renewedAt := renewed["day"].ExpiresAt.Add(-time.Hour)
	if renewedAt.Before(began.Add(-time.Second)) || renewedAt.After(d.Now().Add(time.Second)) {
		t.Errorf("a renewal at %v counts from %v", began, renewedAt)
	}
	for key, m := range renewed {
		if !m.ExpiresAt.After(before[key].ExpiresAt) || m.ExpiresAt.Sub(renewedAt) != time.Hour {
			t.Errorf("under the policy, a renewal took %+v to %+v", before[key], m)
		}
	}

	devtest.Eventually(t, func() error {
		policy, err := d.DeletePolicy(ctx, kept.Namespace)
		if err == nil && policy.State != client.PolicyDeleted {
			return fmt.Errorf("the policy is %s", policy.State)
		}
		return err
	})
	after := list()
	if m := after["day"]; !after["kept"].UntilErased || !after["far"].ExpiresAt.Equal(far.Lifetime.ExpiresAt) || m.ExpiresAt.Sub(renewedAt) != day.Lifetime.TTL {
		t.Errorf("without the policy, the records are %+v", after)
	}
}

func TestAWriteIsKnownByItsRepeatsAfterARaise(t *testing.T) {
	t.Parallel()
	d, ctx := openArchive(t, memory.DerivedVersion, dev.Config{Gateways: 1}), t.Context()
	gateway, err := remote.New(remote.Options{Endpoint: d.cluster.Endpoint(), Version: 2})
	d.ok(gateway, err)
	found, err := d.Get(ctx, client.GetRequest{Owner: diarist, Key: "none"})
	d.ok(found, err)
	put := func(key string) string {
		return fmt.Sprintf(`"key": %q, "value": 1, "ttl_seconds": 600, "if_sources_epoch": %d`, key, found.Epoch)
	}
	revisions := map[string]string{}
	sendAll := func() {
		for key, write := range map[string]struct{ path, body string }{
			"put":   {api.PathPut, put("a")},
			"batch": {api.PathBatch, `"operations": [{"put": {` + put("b") + `}}]`},
			"renew": {api.PathBatch, `"operations": [{"put": {"key": "c", "value": 1, "ttl_seconds": 600}}, {"get": {"key": "none", "refresh_ttl": true}}]`},
		} {
			body := json.RawMessage(fmt.Sprintf(`{"owner": %q, %s}`, diarist, write.body))
			d.must(gateway.Send(ctx, remote.Request{Path: write.path, Body: body, IdempotencyKey: key}, func(reply []byte) error {
				revision := regexp.MustCompile(`"revision":\d+`).FindString(string(reply))
				if revisions[key] = cmp.Or(revisions[key], revision); revision == "" || revision != revisions[key] {
					return fmt.Errorf("the %s got %s, and at first %s", key, reply, revisions[key])
				}
				return nil
			}))
		}
	}
	sendAll()
	sendAll()
	d.raise(memory.StoreFleet, memory.StoreVersion)
	sendAll()
}

func TestAnImportIsKnownByItsRepeatAfterARaise(t *testing.T) {
	t.Parallel()
	d, ctx, written := openArchive(t, memory.StoreVersion.OldestFloor(), dev.Config{}), t.Context(), time.Now().Add(-time.Minute)
	trail := client.Trail{Pedigree: &memory.Pedigree{Record: memory.Hash{7}, WrittenAt: memory.TimeOf(written), Been: []memory.Hash{elsewhere}}}
	trail.Pedigree.Rekeyed, trail.Pedigree.FirstOwner = true, true // which the client sends only from floor 8
	lines := []client.Line{{PutRequest: note("copies/new"), Origin: client.Origin{Record: [16]byte{7}, Revision: 1, Trail: trail}, UpdatedAt: written, ExportedAt: written}}
	lines[0].Owner, lines[0].Embedding, lines[0].EmbeddingModel = "newcomer", []float32{1}, "small"
	for range 2 {
		if results, err := d.Import(ctx, "newcomer", lines, client.IdempotencyKey("k")); err != nil || results[0].Verdict != client.LineSaved {
			t.Fatalf("got %v, %v", results, err)
		}
		d.raise(memory.StoreFleet, memory.StoreVersion)
	}
}
