package server_test

import (
	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/wire"
)

// What store version 4 keeps of a policy: that a proof gives its namespace a meaning.
// Version 3's census takes work/chat for retired here, and would cap what has left it.
const worker = "hal"

func (d diary) writeProvedPolicy() {
	for _, path := range []string{"work/chat/left", "work/turns/came"} {
		d.ok(d.Put(d.Context(), noteOf(worker, path)))
	}
	d.commit(client.Migration{
		Name: "nest", Version: 2, From: wire.Pattern{Namespace: &[]string{"work"}}, To: wire.Pattern{Namespace: &[]string{"work", "v2"}},
	})
	d.commit(client.Migration{
		Name: "chat", Version: 2, From: wire.Pattern{Namespace: &[]string{"work", "{r}", "turns"}}, To: wire.Pattern{Namespace: &[]string{"work", "chat", "{r}"}},
	})
	d.limit(halfCentury, "work", "chat")
}

func (d diary) readProvedPolicy() {
	memories := d.ownerHolds(worker, "work/chat/v2/came", "work/v2/chat/left")
	if came, left := memories[0], memories[1]; came.ExpiresAt.Sub(came.UpdatedAt) != halfCentury || !left.ExpiresAt.IsZero() {
		d.Fatalf("the policy should cap only the first of %+v", memories)
	}
}
