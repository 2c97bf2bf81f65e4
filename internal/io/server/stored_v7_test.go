package server_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/client"
)

// The directory of store version 7 has two more owners. One has bodies in pages and in tails, and the other a link.

const collector = "collector"

func collected(key int) client.PutRequest {
	return client.PutRequest{
		Owner: collector, Key: fmt.Sprint(key), Lifetime: client.Lifetime{UntilErased: true},
		Value: json.RawMessage(`"` + strings.Repeat(fmt.Sprint("item ", key), 2000) + `"`), Embedding: []float32{1, float32(key)},
	}
}

func (d diary) collect(keys ...int) {
	for _, key := range keys {
		d.ok(d.Put(d.Context(), collected(key)))
	}
}

// collectFleeting needs a purge after it, which writes it back.
func (d diary) collectFleeting() {
	d.ok(d.Put(d.Context(), client.PutRequest{Owner: collector + "'s turn", Key: "k", Value: json.RawMessage("1"), Lifetime: client.Lifetime{TTL: century}}))
}

func (d diary) readVersion7() {
	if got, err := d.Get(d.Context(), client.GetRequest{Owner: collector + "'s turn", Key: "k"}); err != nil || got.Memory == nil {
		d.Fatalf("the working memory is lost: %v", err)
	}
	for key := range 3 {
		want := collected(key)
		page, err := d.List(d.Context(), client.ListRequest{Owner: collector, Limit: 10, WithEmbeddings: true})
		d.ok(page, err)
		if !slices.ContainsFunc(page.Memories, func(m client.Memory) bool {
			return string(m.Value) == string(want.Value) && slices.Equal(m.Embedding, want.Embedding)
		}) {
			d.Fatalf("item %d has lost its value or its embedding", key)
		}
	}
}
