package transfer

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// Below store floor 3 no shard judges lines, so they go as puts. A copy then goes
// only where it cannot be wrong: to a free name, of an owner who has had no erase,
// in another cluster than its own.

var errUnjudged = memory.Errorf(memory.NeedsFloor, "below store floor 3 the cluster cannot tell whether this line would revive or overwrite a memory; "+
	"upgrade every node, gateway and Go client, then run `lethe floor raise --fleet store 3`")

// isBelowFloor reports whether the cluster takes no imports yet, or the gateway does not know their path.
func isBelowFloor(err error) bool {
	return errors.Is(err, memory.NeedsFloor) || says(err, memory.NotFound, "there is no such path")
}

func says(err error, code memory.Code, words string) bool {
	return errors.Is(err, code) && strings.Contains(err.Error(), words)
}

func (im *Importer) sendAsPuts(ctx context.Context, body *api.Import) ([]wire.Verdict, error) {
	batch, copies := &api.Batch{Owner: body.Owner}, false
	for _, put := range body.Lines {
		if put.Origin != nil && put.Origin.Is(im.cluster, api.Name{Owner: body.Owner, Namespace: put.Namespace, Key: put.Key}) {
			return nil, errUnjudged
		}
		if put.Copies() {
			copies, put.Provenance, put.Conditions = true, api.Provenance{}, api.Conditions{IfRevision: new(uint64(0)), IfEpoch: new(uint64(0))}
		}
		batch.Operations = append(batch.Operations, api.Operation{Put: &put})
	}
	err := im.post(ctx, api.PathBatch, batch, new(struct{}))
	switch alone := len(body.Lines) == 1; {
	case err == nil:
		return slices.Repeat([]wire.Verdict{wire.LineSaved}, len(body.Lines)), nil
	case alone && says(err, memory.InvalidRequest, "expires_at has passed"):
		return []wire.Verdict{wire.LineExpired}, nil
	case copies && (errors.Is(err, memory.StaleEpoch) || errors.Is(err, memory.RevisionMismatch)):
		return nil, errUnjudged
	case alone && errors.Is(err, memory.StaleEpoch):
		return []wire.Verdict{wire.LineErased}, nil
	}
	return nil, err
}
