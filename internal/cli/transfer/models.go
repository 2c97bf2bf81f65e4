package transfer

import (
	"context"
	"fmt"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// A shard holds a line against its record without the name of the embedding's model, and no store floor
// yet lets it do otherwise. So a line that differs only in that is called unchanged, and the import looks itself.

var errOnlyModel = memory.Errorf(memory.Conflict, "the memory is there with another embedding_model, or none, and an import cannot change only that; put it anew")

// otherModels returns the lines of a batch that were called unchanged, though their records lack their models.
func (im *Importer) otherModels(ctx context.Context, b *batch) (map[*input]bool, error) {
	var asked []int
	gets := &api.Batch{Owner: b.lines[0].owner, IfStoreFloor: uint64(memory.NamedModels)}
	for i, line := range b.lines {
		if b.results[i].Verdict != wire.LineUnchanged || modelOf(line) == "" {
			continue
		}
		if put, err := line.Decode(); err == nil {
			get := &api.Get{Name: api.Name{Namespace: put.Namespace, Key: put.Key}, WithEmbeddings: true}
			asked, gets.Operations = append(asked, i), append(gets.Operations, api.Operation{Get: get})
		}
	}
	if len(asked) == 0 {
		return nil, nil
	}
	var reply *api.Results[api.Found]
	err := repeat(ctx, func(bool) (err error) {
		reply, err = remote.Call[api.Results[api.Found]](ctx, im.Gateway, api.PathBatch, gets)
		return err
	})
	if code := memory.CodeOf(err); code == memory.NeedsFloor || code == memory.Forbidden { // no names are kept yet, or the key may only write
		return nil, nil
	}
	if err != nil { // it wraps no refusal, which would count as that of the lines
		return nil, fmt.Errorf("cannot compare the models of the memories that are there: %s", err.Error())
	}
	other := map[*input]bool{}
	for n, i := range asked[:min(len(asked), len(reply.Results))] {
		found, line := reply.Results[n].Memory, b.lines[i]
		other[line] = found != nil && found.Revision == b.results[i].Revision && found.EmbeddingModel != modelOf(line)
	}
	return other, nil
}

func modelOf(line *input) string { return gjson.GetBytes(line.Text, "embedding_model").Str }
