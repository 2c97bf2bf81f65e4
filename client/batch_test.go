package client_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestBatchesThatReadAndWrite(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{})

	t.Run("a repeat", func(t *testing.T) {
		u := newUser(t, cluster, client.Options{})
		u.put("job", "1")
		u.put("other", "2")
		take := []client.Operation{u.getRequest("job"), u.getRequest("other"), client.EraseKeyRequest{Key: "job"}}
		first := must(u.Batch(u.ctx, u.owner, take, client.IdempotencyKey("take")))(t).Results
		repeat, err := u.Batch(u.ctx, u.owner, take, client.IdempotencyKey("take"))
		refused(t, client.ErrOutcomeUnknown, err)
		again := repeat.Results
		refused(t, client.ErrNotRepeatable, again[0].Err)
		same(t, string(again[1].Get.Memory.Value), "2")
		same(t, again[2].Erase.Epoch, first[2].Erase.Epoch)
	})

	// These scans outlast any validity, and the client's patience with one attempt.
	t.Run("slow reads", func(t *testing.T) {
		// One node, since a new cluster spreads its leaders, and a handover costs a batch its reads.
		u := newUser(t, devtest.Start(t, dev.Config{Nodes: 1}), client.Options{})
		for batch := range 10 {
			var puts []client.Operation
			for i := range 1000 {
				puts = append(puts, u.putRequest(fmt.Sprint("notes/", batch, "-", i), `{"n":1}`))
			}
			must(u.Batch(u.ctx, u.owner, puts))(t)
		}
		scan := client.ListRequest{Filter: json.RawMessage(`{"n":-1}`), Limit: 1}
		// A node ends a read after a minute, so a starved machine may stop at a batch that has taken it over 10 s.
		const most = 996
		for scans := 20; ; {
			u.put("job", "1")
			u.put("state", "2")
			began := time.Now()
			results := must(u.Batch(u.ctx, u.owner, append(
				[]client.Operation{u.getRequest("job"), u.getRequest("state"), client.EraseKeyRequest{Key: "job"}, u.putRequest("state", "3")},
				slices.Repeat([]client.Operation{scan}, scans)...)))(t).Results
			took := time.Since(began)
			for _, result := range results {
				must(0, result.Err)(t)
			}
			same(t, string(results[0].Get.Memory.Value)+string(results[1].Get.Memory.Value), "12")
			if scans == most || took > 10*time.Second {
				return
			}
			scans = min(most, int(time.Duration(scans)*15*time.Second/took))
		}
	})
}

func TestAKeyAppliesOnceAcrossAnOwnersRename(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{}), client.Options{})
	const owners = 12 // so that some have their two places in one shard, and some not
	erase := func(i int, key string) error {
		return errOf(u.EraseOwner(u.ctx, fmt.Sprint("new:", i), client.IdempotencyKey(key)))
	}
	for i := range owners {
		u.owner = fmt.Sprint("old:", i)
		u.put("kept", "1")
		must(0, erase(i, "before"))(t)
	}
	rename := client.Migration{Name: "tenants", Version: 2, From: client.Pattern{Owner: new("old:{id}")}, To: client.Pattern{Owner: new("new:{id}")}}
	reaches(t, "moved", func(m *client.MigrationStatus) string { return string(m.State) },
		func() (*client.MigrationStatus, error) {
			return u.StartMigration(u.ctx, rename, client.MigrationOptions{})
		})
	for i := range owners {
		u.owner = fmt.Sprint("new:", i)
		refused(t, client.ErrOutcomeUnknown, erase(i, "before"))
		same(t, u.has(), "kept")
		must(0, erase(i, "after"))(t)
		same(t, u.has(), "")
	}
}
