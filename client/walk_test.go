package client_test

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestWalksAndRenewals(t *testing.T) {
	t.Parallel()
	c := pager{devtest.Dial(t, devtest.Start(t, dev.Config{}), client.Options{Timeout: devtest.Patience})}
	t.Run("All yields each record once beside writers", c.eachOnceBesideWriters)
	t.Run("All ends although its loop is slow and adds records", c.endsBesideItsOwnWrites)
	t.Run("All yields nothing that is newer than its first page", c.showsNothingNewer)
	t.Run("pages that renew keep their order", c.renewingKeepsOrder)
	t.Run("namespaces do not shift under a cursor", c.namespacesDoNotShift)
}

func TestAllRepeatsNothingThatIsReKeyedAndRewritten(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{}), client.Options{Version: 2})
	want := []string{"a", "b", "c", "d"}
	putAll := func(namespace string) {
		for _, key := range slices.Concat(want, want) {
			u.put(namespace+"/"+key, "1")
		}
	}
	putAll("notes")
	var got []string
	for m, err := range u.All(u.ctx, client.ListRequest{Owner: u.owner, Limit: 1}) {
		same(t, err, nil)
		if got = append(got, m.Key); len(got) == 2 {
			diary := client.Migration{Name: "diary", Version: 2, From: client.Pattern{Namespace: &[]string{"notes"}}, To: client.Pattern{Namespace: &[]string{"diary"}}}
			reaches(t, "moved", func(m *client.MigrationStatus) string { return string(m.State) }, func() (*client.MigrationStatus, error) {
				return u.StartMigration(u.ctx, diary, client.MigrationOptions{})
			})
			putAll("diary")
		}
	}
	same(t, slices.Sorted(slices.Values(got)), want)
}

// A pager keeps each of an owner's records in a namespace of its own.
type pager struct{ *client.Client }

const paged = 30

func (c pager) save(ctx context.Context, owner string, i int) error {
	_, err := c.Put(ctx, client.PutRequest{
		Owner: owner, Namespace: []string{fmt.Sprintf("n%02d", i)}, Key: "k", Value: []byte("{}"), Lifetime: client.Lifetime{TTL: time.Hour},
	})
	return err
}

func (c pager) fill(t *testing.T) (owner string, names []string) {
	for i := range paged {
		if err := c.save(t.Context(), t.Name(), i); err != nil {
			t.Fatal(err)
		}
		names = append(names, fmt.Sprintf("n%02d", i))
	}
	return t.Name(), names
}

func (c pager) walk(t *testing.T, r client.ListRequest, each func(client.Memory)) (names []string) {
	for m, err := range c.All(t.Context(), r) {
		if names = append(names, m.Namespace...); err != nil || len(names) > 10*paged {
			t.Fatalf("after %d records: %v", len(names), err)
		}
		each(m)
	}
	return slices.Sorted(slices.Values(names))
}

func (c pager) showsNothingNewer(t *testing.T) {
	owner, want := c.fill(t)
	got := c.walk(t, client.ListRequest{Owner: owner}, func(m client.Memory) {
		if m.Namespace[0] == want[paged-1] { // the first
			same(t, c.save(t.Context(), owner, paged), nil)
			must(c.EraseKey(t.Context(), client.EraseKeyRequest{Owner: owner, Key: "absent"}))(t) // which waits for the page to lapse
		}
	})
	same(t, got, want)
}

func (c pager) eachOnceBesideWriters(t *testing.T) {
	owner, want := c.fill(t)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for w := range 8 {
		writers.Go(func() {
			for i := w; c.save(ctx, owner, i%paged) == nil; {
				i += 7
			}
		})
	}
	for limit := range 40 {
		if got := c.walk(t, client.ListRequest{Owner: owner, Limit: 1 + limit%7, RefreshTTL: limit%2 == 0}, func(client.Memory) {}); !slices.Equal(got, want) {
			t.Fatalf("walk %d yielded %q", limit, got)
		}
	}
}

func (c pager) endsBesideItsOwnWrites(t *testing.T) {
	owner, want := c.fill(t)
	added := paged
	got := c.walk(t, client.ListRequest{Owner: owner}, func(client.Memory) {
		if added++; c.save(t.Context(), owner, added) != nil {
			t.Fatal("a put failed")
		}
		if added > paged+3 {
			return
		}
		// An erase returns only once the page has lapsed.
		if _, err := c.EraseKey(t.Context(), client.EraseKeyRequest{Owner: owner, Key: "none"}); err != nil {
			t.Fatal(err)
		}
	})
	if len(got) < paged || len(got) > paged+1 || !slices.Equal(got[:paged], want) {
		t.Fatalf("it yielded %q", got)
	}
}

func (c pager) renewingKeepsOrder(t *testing.T) {
	owner, _ := c.fill(t)
	before, err := c.List(t.Context(), client.ListRequest{Owner: owner, Limit: paged})
	for offset := 0; offset < paged && err == nil; offset += 10 {
		var batch client.BatchResult
		batch, err = c.Batch(t.Context(), owner, []client.Operation{
			client.ListRequest{Limit: 10, Offset: offset, RefreshTTL: true}, client.EraseKeyRequest{Key: "none"},
		})
		for i := 0; i < 10 && err == nil; i++ {
			got, was := batch.Results[0].List.Memories[i], before.Memories[offset+i]
			if got.Revision != was.Revision || !got.ExpiresAt.After(was.ExpiresAt) {
				t.Fatalf("record %d is %+v, and was %+v", offset+i, got, was)
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (c pager) namespacesDoNotShift(t *testing.T) {
	owner, want := c.fill(t)
	var got []string
	for r, more := (client.NamespacesRequest{Owner: owner, Limit: 10}), true; more; {
		page, err := c.Namespaces(t.Context(), r)
		if got = append(got, slices.Concat(page.Namespaces...)...); err == nil && page.Cursor != "" {
			_, err = c.EraseNamespace(t.Context(), owner, page.Namespaces[0])
		}
		if err != nil {
			t.Fatal(err)
		}
		r.Cursor, more = page.Cursor, page.Cursor != ""
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the pages show %q", got)
	}
}

func TestAllByKeyNeverGoesBackwards(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{Nodes: 1}), client.Options{})
	for order, keys := range map[client.Order][]string{client.ByKey: {"10", "20", "30", "40", "50"}, client.ByKeyDescending: {"50", "40", "30", "20", "10"}} {
		u.owner = "by " + string(order)
		for _, key := range keys {
			u.put(key, "1")
		}
		var got []string
		for m, err := range u.All(u.ctx, client.ListRequest{Owner: u.owner, Order: order}) {
			same(t, err, nil)
			if got = append(got, m.Key); len(got) == 4 {
				u.put(min(keys[2], keys[3])+"5", "1")
				must(u.EraseKey(u.ctx, client.EraseKeyRequest{Owner: u.owner, Key: "30"}))(t) // which outwaits the page
				u.put("30", "2")
			}
		}
		same(t, got, keys)
	}
}

func TestAllDoesNotGoOnWithAnotherOwner(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{Nodes: 1}), client.Options{Version: 2})
	for _, u.owner = range []string{"ana", "bea"} {
		u.put("a", "1")
		u.put("b", "1")
	}
	next, stop := iter.Pull2(u.All(u.ctx, client.ListRequest{Owner: "bea"}))
	defer stop()
	_, err, _ := next()
	same(t, err, nil)
	devtest.GiveName(t, u.Client, "ana", "bea")
	_, err, _ = next()
	refused(t, client.ErrConflict, err)
}
