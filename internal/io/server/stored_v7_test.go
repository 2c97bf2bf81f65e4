package server_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/client"
)

// The directory of store version 7 has one more owner, whose bodies lie in pages and in tails.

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

func (d diary) readVersion7() {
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
