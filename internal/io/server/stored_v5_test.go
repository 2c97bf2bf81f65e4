package server_test

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
)

// writeVersion5 leaves a thread, a touched record and a closed owner. The first two would have expired
// long ago, but for what a later call has stored beside them.
func (d diary) writeVersion5(owner string) {
	ctx, chat := d.Context(), []string{"chat"}
	first, second, touched := note("chat/1"), note("chat/2"), note("files/touched")
	first.ExpiresWith, first.Lifetime = chat, client.Lifetime{TTL: time.Hour}
	second.ExpiresWith, second.Lifetime = chat, client.Lifetime{TTL: century}
	touched.Value, touched.Lifetime = largeValue, first.Lifetime
	for _, put := range []client.PutRequest{first, second, touched} {
		put.Owner = owner
		d.ok(d.Put(ctx, put))
	}
	d.ok(d.Touch(ctx, client.TouchRequest{Owner: owner, Namespace: touched.Namespace, Key: touched.Key, Lifetime: second.Lifetime}))
	d.ok(d.EraseOwner(ctx, "closed "+owner, client.CloseFor(century), client.Reference("a request")))
}

func (d diary) readVersion5(owner string) {
	ctx := d.Context()
	page, err := d.List(ctx, client.ListRequest{Owner: owner})
	var keys []string
	for _, m := range page.Memories {
		keys = append(keys, m.Key)
	}
	if err != nil || !slices.Equal(keys, []string{"touched", "2", "1"}) || string(page.Memories[0].Value) != string(largeValue) {
		d.Fatalf("%s: the owner holds %q (%v)", owner, keys, err)
	}
	late := note("chat/late")
	late.Owner = "closed " + owner
	if _, err := d.Put(ctx, late); !errors.Is(err, client.ErrOwnerClosed) {
		d.Fatalf("%s: a put for the closed owner got %v", owner, err)
	}
	d.ok(nil, d.ReopenOwner(ctx, late.Owner))
	d.ok(d.Put(ctx, late))
}
