package server_test

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
)

func TestRevisingPutsWorkOnADirectoryOfVersion2(t *testing.T) {
	t.Parallel()
	d, ctx := openArchive(t, memory.DerivedVersion, dev.Config{}), t.Context()
	stale := func(put client.PutRequest) {
		t.Helper()
		_, alone := d.Put(ctx, put)
		_, batched := d.Batch(ctx, diarist, []client.Operation{put})
		if !errors.Is(alone, client.ErrStaleEpoch) || !errors.Is(batched, client.ErrStaleEpoch) {
			t.Fatalf("the put got %v, and in a batch %v", alone, batched)
		}
	}

	start, err := d.ClearOwner(ctx, diarist)
	d.ok(start, err)
	d.ok(d.Batch(ctx, diarist, []client.Operation{note("chat/1"), note("facts/a", "chat/1"), note("facts/b", "chat/1")}))
	a, b, summary := note("facts/a"), note("facts/b"), note("facts/summary")
	a.KeepSources, a.IfSourcesEpoch, b.KeepSources, summary.IfOwnerEpoch = true, &start.Epoch, true, &start.Epoch
	d.ok(d.Put(ctx, a, client.IdempotencyKey("a")))
	d.ok(d.Put(ctx, a, client.IdempotencyKey("a")))
	d.ok(d.Batch(ctx, diarist, []client.Operation{&b, summary}))
	d.erase("chat/1")
	stale(a)
	based, misdirected := note("facts/based"), note("facts/misdirected")
	based.BasedOn, misdirected.IfOwnerID = []client.Basis{{Namespace: []string{"chat"}, Key: "1", Epoch: start.Epoch}}, &client.OwnerID{1}
	d.ok(d.EraseNamespace(ctx, diarist, []string{"chat"}))
	stale(based)
	if _, err := d.Put(ctx, misdirected); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a put to another owner got %v", err)
	}
	d.holds("facts/summary")

	d.ok(d.ClearOwner(ctx, diarist))
	stale(summary)
	d.holds()

	d.ok(d.Put(ctx, note("{owner}/item")))
	if _, err := d.EraseNamespace(ctx, diarist, []string{diarist}); !errors.Is(err, client.ErrInvalidRequest) {
		t.Errorf("an erase that spells out the owner's label got %v", err)
	}
}
