package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/httpserver"
)

const manyNotes = 400

// largeReads each return all of an owner's notes but the newest.
var largeReads = map[string]func(context.Context, *call, api.Selection) error{
	"a list": func(ctx context.Context, c *call, all api.Selection) error {
		_, err := c.list(ctx, &api.List{Selection: all, Offset: 1})
		return err
	},
	"a later page": func(ctx context.Context, c *call, all api.Selection) error {
		first, err := c.client.List(ctx, client.ListRequest{Owner: all.Owner, Limit: 1})
		if err == nil {
			_, err = c.list(ctx, &api.List{Selection: all, Cursor: first.Cursor})
		}
		return err
	},
	"a search": func(ctx context.Context, c *call, all api.Selection) error {
		_, err := c.search(ctx, &api.Search{Selection: all, Query: "note"})
		return err
	},
	"a batch": func(ctx context.Context, c *call, all api.Selection) error {
		batch := &api.Batch{Owner: all.Owner, Operations: []api.Operation{{Get: &api.Get{Name: api.Name{Key: "1"}}}}}
		all.Owner, all.Limit = "", new(manyNotes/4)
		for i := range 4 {
			batch.Operations = append(batch.Operations, api.Operation{List: &api.List{Selection: all, Offset: 1 + i*manyNotes/4}})
		}
		_, err := c.batch(ctx, batch)
		return err
	},
}

func putNote(key, text string) client.PutRequest {
	return client.PutRequest{Key: key, Value: json.RawMessage(fmt.Sprintf(`{"text": %q, "pad": "%03000d"}`, text, 0)), Lifetime: client.Lifetime{TTL: time.Hour}}
}

// saveNotes saves more than one part of a recheck holds.
func saveNotes(t *testing.T, by *client.Client, owner string) {
	var puts []client.Operation
	for i := range manyNotes {
		puts = append(puts, putNote(fmt.Sprint(i), "note"))
	}
	mustApply(t, by, owner, append(puts, putNote("newest", "other"))...)
}

func mustApply(t *testing.T, by *client.Client, owner string, operations ...client.Operation) {
	t.Helper()
	if _, err := by.Batch(devtest.Context(t), owner, operations); err != nil {
		t.Fatal(err)
	}
}

// lapsedCall has read an owner's notes, and its reply has lapsed since.
func lapsedCall(t *testing.T, by *client.Client, read, owner string) (*call, error) {
	c := &call{doors: &Doors{}, client: by, room: replyRoom{step: len(replySizes) - 1}}
	err := largeReads[read](devtest.Context(t), c, api.Selection{Owner: owner, Limit: new(client.MaxLimit), RefreshTTL: true})
	c.validity = &client.Validity{}
	return c, err
}

func TestARecheckFitsTheRateThatItsReadFitted(t *testing.T) {
	t.Parallel()
	anyone, ctx := devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{}), devtest.Context(t)
	saveNotes(t, anyone, "ada")
	withKey := func(by *client.Client, spec client.KeySpec) *client.Client {
		secret, _, err := by.CreateKey(ctx, spec)
		if err != nil {
			t.Fatal(err)
		}
		return anyone.WithKey(secret)
	}
	admin := withKey(anyone, client.KeySpec{Name: "root", Roles: []client.Role{client.AdminRole}})
	tenant := withKey(admin, client.KeySpec{Name: "ada", Roles: []client.Role{client.ReadRole, client.WriteRole}, Owner: "ada", Rate: 100})
	for read := range largeReads {
		devtest.Eventually(t, func() error { // on a busy machine a repeat may take too long
			c, err := lapsedCall(t, tenant, read, "ada")
			if err == nil && !c.mayShow(ctx) {
				err = fmt.Errorf("%s is cut short", read)
			}
			return err
		})
	}

	devtest.Eventually(t, func() error {
		c, err := lapsedCall(t, tenant, "a list", "ada")
		if err == nil {
			_, err = tenant.Batch(devtest.Context(t), "ada", slices.Repeat([]client.Operation{client.GetRequest{Key: "none"}}, 200))
		}
		if err == nil && !c.mayShow(ctx) {
			if c.misses == 0 {
				t.Fatal("a reply is cut short because its key has just passed its rate")
			}
			err = httpserver.ErrWithdrawn
		}
		return err
	})
}

func TestARepeatedReadVouchesOnlyForWhatStands(t *testing.T) {
	t.Parallel()
	direct := devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{})
	large := putNote("large", "note")
	large.Value = json.RawMessage(fmt.Sprintf(`"%0900000d"`, 0))
	for change, want := range map[string]struct {
		operations []client.Operation
		whole      bool
	}{
		"new ones move it":         {[]client.Operation{putNote("a", "note"), putNote("b", "note")}, true},
		"large ones come":          {[]client.Operation{large, under(large, "b"), under(large, "c"), under(large, "d")}, true},
		"one is replaced":          {[]client.Operation{putNote("7", "other")}, true},
		"another is erased":        {[]client.Operation{client.EraseKeyRequest{Key: "newest"}}, true},
		"one is erased":            {[]client.Operation{client.EraseKeyRequest{Key: "7"}}, false},
		"one is erased and saved":  {[]client.Operation{client.EraseKeyRequest{Key: "7"}, putNote("7", "note")}, false},
		"one expires":              {[]client.Operation{client.TouchRequest{Key: "7", Lifetime: client.Lifetime{TTL: time.Millisecond}}}, false},
		"one expires and is saved": {[]client.Operation{client.TouchRequest{Key: "7", Lifetime: client.Lifetime{TTL: time.Millisecond}}}, false},
	} {
		saveNotes(t, direct, change)
		calls := map[string]*call{}
		for read := range largeReads {
			devtest.Eventually(t, func() (err error) {
				calls[read], err = lapsedCall(t, direct, read, change)
				return err
			})
		}
		mustApply(t, direct, change, want.operations...)
		devtest.Eventually(t, func() error {
			found, err := direct.Get(devtest.Context(t), client.GetRequest{Owner: change, Key: "7"})
			if found.Memory != nil && strings.HasPrefix(change, "one expires") {
				return errors.New("it lives")
			}
			return err
		})
		if change == "one expires and is saved" {
			mustApply(t, direct, change, putNote("7", "note"))
		}
		for read, c := range calls {
			if whole := c.mayShow(devtest.Context(t)); whole != want.whole {
				t.Errorf("when %s, %s may be shown: %v", change, read, whole)
			}
		}
	}
}

func TestAnEraseThatWaitsForTheBackupTargetEndsAReplyToo(t *testing.T) {
	t.Parallel()
	direct, ctx := devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{}), devtest.Context(t)
	target := filepath.Join(t.TempDir(), "target")
	if _, err := direct.SetBackupTarget(ctx, client.BackupTarget{Location: target}); err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		backups, err := direct.Backups(ctx)
		if err == nil && (len(backups.Kept) == 0 || !backups.Kept[0].Complete) {
			err = errors.New("no backup is complete")
		}
		return err
	})
	summary := putNote("summary", "note")
	summary.DerivedFrom = []client.Source{{Key: "source"}}
	mustApply(t, direct, "ana", putNote("source", "other"), summary)
	var c *call
	devtest.Eventually(t, func() (err error) {
		c, err = lapsedCall(t, direct, "a search", "ana")
		return err
	})

	mustApply(t, direct, "ana", putNote("summary", "other"))
	if err := os.Rename(target, target+".away"); err != nil {
		t.Fatal(err)
	}
	if _, err := direct.EraseKey(ctx, client.EraseKeyRequest{Owner: "ana", Key: "source"}); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the erase ends with %v", err)
	}
	if c.mayShow(ctx) {
		t.Error("what was derived from the erased memory may be shown")
	}
}

func TestALaterImportVouchesForNoExpiredCopy(t *testing.T) {
	t.Parallel()
	direct, ctx := devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{}), devtest.Context(t)
	created := time.Now().Add(-time.Minute)
	bring := func(text string, revision uint64, written time.Time) {
		pedigree := &memory.Pedigree{Record: memory.Hash{7}, WrittenAt: memory.TimeOf(written), Been: []memory.Hash{{1}}}
		origin := client.Origin{Record: pedigree.Record, Revision: revision, Trail: client.Trail{Pedigree: pedigree}}
		results, err := direct.Import(ctx, "ana", []client.Line{{PutRequest: putNote("copy", text), Origin: origin, CreatedAt: created, UpdatedAt: written}})
		if err != nil || results[0].Verdict != client.LineSaved {
			t.Fatal(results, err)
		}
	}
	bring("note", 1, created)
	var c *call
	devtest.Eventually(t, func() (err error) {
		c, err = lapsedCall(t, direct, "a search", "ana")
		return err
	})
	mustApply(t, direct, "ana", client.TouchRequest{Key: "copy", Lifetime: client.Lifetime{TTL: time.Millisecond}})
	devtest.Eventually(t, func() error {
		found, err := direct.Get(ctx, client.GetRequest{Owner: "ana", Key: "copy"})
		if found.Memory != nil {
			return errors.New("it lives")
		}
		return err
	})
	time.Sleep(3 * time.Second) // past the error of two clocks, so that the source's next write is surely the later
	bring("other", 2, time.Now())
	if c.mayShow(ctx) {
		t.Error("the expired copy may be shown")
	}
}

func under(put client.PutRequest, key string) client.PutRequest {
	put.Key = key
	return put
}

func TestNoToolsReplyLapsesWhileAnothersIsRechecked(t *testing.T) {
	var replies toolReplies
	var rechecked []*call
	for range 2 {
		c, held := &call{validity: &client.Validity{}}, new(heldReply)
		c.rechecks = []recheck{func(context.Context) ([]client.Validity, error) {
			if slices.Contains(rechecked, c) {
				return nil, httpserver.ErrWithdrawn
			}
			if rechecked = append(rechecked, c); len(rechecked) == 2 {
				rechecked[0].validity = &client.Validity{}
			}
			return nil, nil
		}}
		held.call.Store(c)
		replies.latest.Store(devtest.Context(t), held)
	}
	if replies.mayShow() {
		t.Error("a reply that has lapsed and been withdrawn may be shown")
	}
}

func TestAnotherOwnerWithTheSameNameVouchesForNothing(t *testing.T) {
	t.Parallel()
	direct, ctx := devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{Version: 2}), devtest.Context(t)
	saveNotes(t, direct, "ana")
	saveNotes(t, direct, "bea")
	calls := map[string]*call{"a listing of namespaces": {doors: &Doors{}, client: direct}}
	for read := range largeReads {
		devtest.Eventually(t, func() (err error) {
			calls[read], err = lapsedCall(t, direct, read, "bea")
			return err
		})
	}
	if _, err := calls["a listing of namespaces"].namespaces(ctx, &api.ListNamespaces{Owner: "bea"}); err != nil {
		t.Fatal(err)
	}
	devtest.GiveName(t, direct, "ana", "bea")
	for read, c := range calls {
		if c.validity = new(client.Validity); c.mayShow(ctx) {
			t.Errorf("%s of the erased owner may be shown", read)
		}
	}
}

func TestAListingReliesOnlyOnAPageThatConfirmsTheEarlierOnes(t *testing.T) {
	t.Parallel()
	by, ctx := devtest.Dial(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{}), devtest.Context(t)
	for _, erased := range []bool{false, true} {
		mustApply(t, by, "ada", putNote("1", "note"))
		devtest.Eventually(t, func() error { // on a busy machine a page may lapse
			c, list := &call{doors: &Doors{}, client: by}, &api.ListNamespaces{Owner: "ada", Limit: new(1)}
			first, err := c.namespaces(ctx, list)
			if err != nil || first.Cursor == nil {
				t.Fatal(first, err)
			}
			if c.validity, list.Cursor = &(client.Validity{}), *first.Cursor; erased {
				mustApply(t, by, "ada", client.EraseKeyRequest{Key: "1"})
			}
			if _, err = c.namespaces(ctx, list); err != nil || erased && !c.lapsed() {
				t.Fatalf("the second page gets %v, or confirms what was erased", err)
			} else if !erased && c.lapsed() {
				return errLapsed
			}
			return nil
		})
	}
}
