package gateway

import (
	"context"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
)

var errEmbedsTooFast = memory.Errorf(memory.Overloaded,
	"this key has more texts embedded in a second than its rate allows; slow down, give embeddings, or use a key with a higher rate")

// embed gives an embedding to each put and search that has text and came without
// one, if the operator has named an endpoint.
func (c *call) embed(ctx context.Context, operations ...api.Operation) error {
	if c.doors.Embedder == nil {
		return nil
	}
	var texts []string
	var targets []*[]float32
	want := func(embedding *[]float32, text string) {
		if strings.TrimSpace(text) != "" {
			texts, targets = append(texts, text), append(targets, embedding)
		}
	}
	for _, op := range operations {
		switch {
		case op.Put != nil && op.Put.Embedding == nil && len(op.Put.MoreEmbeddings) == 0 && !op.Put.Unindexed():
			want(&op.Put.Embedding, strings.Join(appendStrings(nil, gjson.ParseBytes(op.Put.Value)), "\n"))
		case op.Search != nil && op.Search.Embedding == nil:
			want(&op.Search.Embedding, op.Search.Query)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	if !c.allowances.awaitEmbeddings(ctx, c.owner, &c.forEmbeddings, c.doors.Embedder.Bytes(len(texts))) {
		return errNoRoomForBody
	}
	if c.caller.Spend(len(texts), host.Elapsed()) != nil {
		return errEmbedsTooFast
	}
	embeddings, err := c.doors.Embedder.Embed(ctx, texts)
	if err != nil {
		return err
	}
	for i, target := range targets {
		*target, c.embedded = embeddings[i], true
	}
	return nil
}

func appendStrings(all []string, value gjson.Result) []string {
	switch value.Type {
	case gjson.String:
		all = append(all, value.Str)
	case gjson.JSON:
		for _, member := range value.ForEach {
			all = appendStrings(all, member)
		}
	default:
	}
	return all
}
