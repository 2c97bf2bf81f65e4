package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestMemories(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{})
	for name, test := range map[string]func(*testing.T, user){
		"PutAndGet":               putAndGet,
		"Lifetimes":               lifetimes,
		"Conditions":              conditions,
		"List":                    list,
		"Search":                  search,
		"Namespaces":              namespaces,
		"Owners":                  owners,
		"Erase":                   erase,
		"Derived":                 derived,
		"Batch":                   batch,
		"IdempotencyKey":          idempotencyKey,
		"BadInput":                badInput,
		"EndedContextsAndClients": endedContextsAndClients,
		"PausedReader":            pausedReader,
		"PausedLoop":              pausedLoop,
		"EraseWaitsOutValidity":   eraseWaitsOutValidity,
	} {
		t.Run(name, func(t *testing.T) { test(t, newUser(t, cluster, client.Options{})) })
	}
}

func putAndGet(t *testing.T, u user) {
	same(t, u.get("notes/é/k"), nil)
	put := u.putRequest("notes/é/k", `{ "n" : 1.50 }`)
	put.Embedding, put.Unindexed = []float32{1, -2.5}, true
	written := must(u.Put(u.ctx, put))(t)

	get := u.getRequest("notes/é/k")
	get.WithEmbedding = true
	at := written.ExpiresAt.Add(-time.Hour)
	found := must(u.Get(u.ctx, get))(t).Memory
	same(t, found.ForExport.ReadAt.Before(at), false)
	same(t, found, &client.Memory{
		Owner: u.owner, Namespace: put.Namespace, Key: "k", Value: put.Value, Revision: written.Revision,
		CreatedAt: at, UpdatedAt: at, Expiry: written.Expiry, Unindexed: true, Embedding: put.Embedding,
		ForExport: &client.ForExport{Own: written.Expiry, Renewal: time.Hour, ReadAt: found.ForExport.ReadAt, Trail: found.ForExport.Trail},
	})
	same(t, fmt.Sprint(found.ForExport.Trail.Clusters), "["+u.Lineage()+"]")
	same(t, u.get("notes/é/k").Embedding, nil)

	large := `"` + strings.Repeat("x", 1<<20-2) + `"`
	u.put("large", large)
	same(t, string(u.get("large").Value) == large, true)
	same(t, u.get("large").Namespace, []string{})
}

func lifetimes(t *testing.T, u user) {
	u.put("k", "1")
	touch := func(lifetime client.Lifetime) (client.WriteResult, error) {
		return u.Touch(u.ctx, client.TouchRequest{Owner: u.owner, Key: "k", Lifetime: lifetime})
	}
	must(touch(client.Lifetime{UntilErased: true}))(t)
	same(t, u.get("k").Expiry, client.Expiry{UntilErased: true})
	deadline := time.Date(2200, 1, 2, 3, 4, 5, 6000, time.UTC)
	same(t, must(touch(client.Lifetime{ExpiresAt: deadline}))(t).Expiry, client.Expiry{ExpiresAt: deadline})

	refused(t, client.ErrExpiryRequired, errOf(touch(client.Lifetime{})))
	for _, bad := range []client.Lifetime{
		{TTL: -time.Second},
		{TTL: time.Hour, UntilErased: true},
		{ExpiresAt: deadline, UntilErased: true},
		{ExpiresAt: time.Unix(0, 0)},
		{ExpiresAt: time.Date(300_000, 1, 1, 0, 0, 0, 0, time.UTC)},
	} {
		refused(t, client.ErrInvalidRequest, errOf(touch(bad)))
	}

	must(touch(client.Lifetime{TTL: 50 * time.Millisecond}))(t)
	devtest.Eventually(t, func() error {
		if u.get("k") != nil {
			return errors.New("the record has not expired")
		}
		return nil
	})
	refused(t, client.ErrNotFound, errOf(touch(anHour)))
}

func conditions(t *testing.T, u user) {
	put := u.putRequest("k", "1")
	put.IfRevision = new(uint64(0))
	first := must(u.Put(u.ctx, put))(t)
	refused(t, client.ErrRevisionMismatch, errOf(u.Put(u.ctx, put)))

	epoch := must(u.Get(u.ctx, u.getRequest("k")))(t).Epoch
	put.IfRevision, put.IfEpoch = &first.Revision, &epoch
	must(u.Put(u.ctx, put))(t)
	must(u.EraseKey(u.ctx, client.EraseKeyRequest{Owner: u.owner, Key: "other"}))(t)
	put.IfRevision = nil
	refused(t, client.ErrStaleEpoch, errOf(u.Put(u.ctx, put)))
}

func list(t *testing.T, u user) {
	for i, path := range []string{"a/0", "ab/1", "a/b/2", "a/3", "4"} {
		u.put(path, fmt.Sprintf(`{"n": %d}`, i))
	}
	r := client.ListRequest{Owner: u.owner, Namespace: []string{"a"}, Limit: 2}
	page := must(u.List(u.ctx, r))(t)
	same(t, paths(page.Memories), "a/3 a/b/2")
	r.Cursor = page.Cursor
	page = must(u.List(u.ctx, r))(t)
	same(t, paths(page.Memories)+page.Cursor, "a/0")

	var all []client.Memory
	for m, err := range u.All(u.ctx, client.ListRequest{Owner: u.owner, Filter: json.RawMessage(`{"n": {"$ne": 2}}`), Limit: 1}) {
		all = append(all, must(m, err)(t))
	}
	same(t, paths(all), "4 a/3 ab/1 a/0")
}

func search(t *testing.T, u user) {
	for path, embedding := range map[string][]float32{"east": {1, 0}, "north": {0, 1}, "between": {1, 1}, "none": nil} {
		put := u.putRequest(path, "1")
		put.Embedding = embedding
		must(u.Put(u.ctx, put))(t)
	}
	r := client.SearchRequest{Owner: u.owner, Embedding: []float32{2, 0}}
	found := must(u.Search(u.ctx, r))(t).Memories
	same(t, paths(found), "east between north")
	same(t, fmt.Sprintf("%.3f", found[1].Score), "0.707")
	r.Offset, r.Limit = 1, 1
	same(t, paths(must(u.Search(u.ctx, r))(t).Memories), "between")
}

func namespaces(t *testing.T, u user) {
	for _, path := range []string{"b/x/k", "a/x/k", "a/y/k"} {
		u.put(path, "1")
	}
	list := func(r client.NamespacesRequest) string {
		r.Owner = u.owner
		return fmt.Sprint(must(u.Namespaces(u.ctx, r))(t).Namespaces)
	}
	same(t, list(client.NamespacesRequest{}), "[[a x] [a y] [b x]]")
	same(t, list(client.NamespacesRequest{MaxDepth: 1}), "[[a] [b]]")
	same(t, list(client.NamespacesRequest{Prefix: []string{"*"}, Suffix: []string{"x"}, Offset: 1}), "[[b x]]")
}

func owners(t *testing.T, u user) {
	var want, paged, iterated []string
	for i := range 30 {
		u.owner = fmt.Sprintf("owner %02d", i)
		u.put("k", "1")
		want = append(want, u.owner)
	}
	ours := func(owners []string) []string {
		slices.Sort(owners)
		return slices.DeleteFunc(owners, func(owner string) bool { return !strings.HasPrefix(owner, "owner ") })
	}
	for r := (client.OwnersRequest{Limit: 3}); ; {
		page := must(u.Owners(u.ctx, r))(t)
		if paged, r.Cursor = append(paged, page.Owners...), page.Cursor; r.Cursor == "" {
			break
		}
	}
	same(t, ours(paged), want)

	const validity = 20 * time.Millisecond
	for owner, err := range u.AllOwners(u.ctx, client.ValidFor(validity)) {
		if iterated = append(iterated, must(owner, err)(t)); len(iterated) == 1 {
			time.Sleep(validity) // the page lapses, and is read again
		}
	}
	same(t, ours(iterated), want)
}

func erase(t *testing.T, u user) {
	for _, path := range []string{"a/1", "a/b/2", "c/3", "c/4"} {
		u.put(path, "1")
	}
	must(u.EraseKey(u.ctx, client.EraseKeyRequest{Owner: u.owner, Namespace: []string{"c"}, Key: "4"}))(t)
	same(t, u.has(), "c/3 a/b/2 a/1")
	must(u.EraseNamespace(u.ctx, u.owner, []string{"a"}))(t)
	same(t, u.has(), "c/3")
	erased := must(u.ClearOwner(u.ctx, u.owner))(t)
	later := u.put("later", "1")
	same(t, u.has(), "later")

	status := must(u.Receipt(u.ctx, erased.Receipt))(t)
	same(t, status, client.ReceiptStatus{
		State: client.Erased, Epoch: 3, ErasedAt: status.ErasedAt, Replicas: []client.ReplicaPurge{{Node: 1}, {Node: 2}, {Node: 3}}, DerivedErased: new(uint64(0)),
	})
	if before := later.ExpiresAt.Add(-time.Hour).Sub(status.ErasedAt); before <= 0 || before > devtest.Patience {
		t.Fatalf("the receipt has the erase %s before the next write", before)
	}
	forged := []byte(erased.Receipt)
	if forged[0] = 'A'; erased.Receipt[0] == 'A' {
		forged[0] = 'B'
	}
	refused(t, client.ErrNotFound, errOf(u.Receipt(u.ctx, string(forged))))
	refused(t, client.ErrInvalidRequest, errOf(u.Receipt(u.ctx, "a receipt")))
}

func batch(t *testing.T, u user) {
	put := u.putRequest("old", "1")
	put.Embedding = []float32{1}
	must(u.Put(u.ctx, put))(t)

	// A batch that lapses reads again after its writes, so count the replies.
	replies := 0
	r := must(u.Batch(u.ctx, u.owner, []client.Operation{
		u.putRequest("new", "2"),
		client.TouchRequest{Key: "new", Lifetime: client.Lifetime{UntilErased: true}},
		client.GetRequest{Key: "new"},
		client.ListRequest{},
		client.SearchRequest{Embedding: []float32{1}},
	}, afterDecode(func() { replies++ })))(t).Results
	same(t, r[1].Write.Revision > r[0].Write.Revision && r[1].Write.UntilErased, true)
	same(t, paths(r[4].Search.Memories), "old")
	if replies == 1 {
		same(t, r[2].Get.Memory, nil)
		same(t, paths(r[3].List.Memories), "old")
	}

	eraseOld := client.EraseKeyRequest{Key: "old"}
	refused(t, client.ErrNotFound, errOf(u.Batch(u.ctx, u.owner, []client.Operation{eraseOld, client.TouchRequest{Key: "none", Lifetime: anHour}})))
	same(t, u.has(), "new old")
	done := must(u.Batch(u.ctx, u.owner, []client.Operation{eraseOld}))(t)
	must(u.Receipt(u.ctx, done.Results[0].Erase.Receipt))(t)
	same(t, done.Validity.Lapsed(), false)
	same(t, u.has(), "new")
}

func idempotencyKey(t *testing.T, u user) {
	key, past := client.IdempotencyKey("put"), client.NotAfter(time.Now().Add(-time.Hour))
	first := must(u.Put(u.ctx, u.putRequest("k", "1"), key))(t)
	erased := must(u.ClearOwner(u.ctx, u.owner, client.IdempotencyKey("erase")))(t)
	u.put("later", "1")

	same(t, must(u.Put(u.ctx, u.putRequest("k", "1"), key, past))(t), first)
	same(t, must(u.ClearOwner(u.ctx, u.owner, client.IdempotencyKey("erase")))(t), erased)
	refused(t, client.ErrConflict, errOf(u.Put(u.ctx, u.putRequest("k", "2"), key)))
	refused(t, client.ErrConflict, errOf(u.Put(u.ctx, u.putRequest("k", "2"), past)))
	same(t, u.has(), "later")
}

func badInput(t *testing.T, u user) {
	forever := u.putRequest("k", "1")
	forever.Lifetime = client.Lifetime{}
	refused(t, client.ErrExpiryRequired, errOf(u.Put(u.ctx, forever)))
	refused(t, client.ErrTooLarge, errOf(u.Put(u.ctx, u.putRequest("k", strings.Repeat("1", 2<<20)))))
	refused(t, client.ErrTooLarge, errOf(u.Put(u.ctx, u.putRequest("k", strings.Repeat("1", 40<<20)))))
	for _, err := range []error{
		errOf(u.Put(u.ctx, u.putRequest("k", "{"))),
		errOf(u.Put(u.ctx, u.putRequest("k", "1"), client.NotAfter(time.Now().Add(time.Hour)))),
		errOf(u.Get(u.ctx, client.GetRequest{Key: "no owner"})),
		errOf(u.List(u.ctx, client.ListRequest{Owner: u.owner, Limit: -1})),
		errOf(u.List(u.ctx, client.ListRequest{Owner: u.owner, Cursor: "not base64"})),
		errOf(u.List(u.ctx, client.ListRequest{Owner: u.owner, Cursor: "AAAA"})),
		errOf(u.Owners(u.ctx, client.OwnersRequest{Cursor: "AA"})),
		errOf(u.Search(u.ctx, client.SearchRequest{Owner: u.owner})),
		errOf(u.EraseNamespace(u.ctx, u.owner, nil)),
		errOf(u.Batch(u.ctx, u.owner, nil)),
		errOf(u.Batch(u.ctx, u.owner, []client.Operation{nil})),
		errOf(u.Batch(u.ctx, "another owner", []client.Operation{u.putRequest("k", "1")})),
	} {
		refused(t, client.ErrInvalidRequest, err)
	}
	same(t, u.has(), "")
}

func endedContextsAndClients(t *testing.T, u user) {
	ended, end := context.WithCancel(u.ctx)
	end()
	err := errOf(u.Put(ended, u.putRequest("k", "1")))
	refused(t, client.ErrUnavailable, err)
	same(t, errors.Is(err, context.Canceled), true)
	same(t, u.has(), "")

	same(t, u.Close(), nil)
	refused(t, client.ErrUnavailable, errOf(u.Put(u.ctx, u.putRequest("k", "1"))))
}
