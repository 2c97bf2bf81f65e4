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

// Below store floor 3 no shard judges lines. New writes then go as puts, and copies are refused.

var errOldGateway = memory.Errorf(memory.NeedsFloor, "the gateway cannot tell whether this line would revive or overwrite a memory; "+
	"upgrade every node, gateway and Go client, then run `lethe floor raise --fleet store 3`")

// isBelowFloor reports whether the cluster takes no imports yet, or the gateway does not know their path.
func isBelowFloor(err error) bool {
	return errors.Is(err, memory.NeedsFloor) || says(err, memory.NotFound, "there is no such path")
}

func says(err error, code memory.Code, words string) bool {
	return errors.Is(err, code) && strings.Contains(err.Error(), words)
}

// sendAsPuts is given the refusal that the lines got as an import.
func (im *Importer) sendAsPuts(ctx context.Context, body *api.Import, refusal error) ([]wire.Verdict, error) {
	batch := &api.Batch{Owner: body.Owner}
	for _, put := range body.Lines {
		switch {
		case !put.Copies():
			batch.Operations = append(batch.Operations, api.Operation{Put: &put})
		case errors.Is(refusal, memory.NeedsFloor):
			return nil, refusal
		default:
			return nil, errOldGateway
		}
	}
	err := im.post(ctx, api.PathBatch, batch, new(struct{}))
	switch alone := len(body.Lines) == 1; {
	case err == nil:
		return slices.Repeat([]wire.Verdict{wire.LineSaved}, len(body.Lines)), nil
	case alone && says(err, memory.InvalidRequest, "expires_at has passed"):
		return []wire.Verdict{wire.LineExpired}, nil
	case alone && errors.Is(err, memory.StaleEpoch):
		return []wire.Verdict{wire.LineErased}, nil
	}
	return nil, err
}
