package gateway

import (
	"context"
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) importLines(ctx context.Context, body *api.Import) (*api.Results[api.Judged], error) {
	results, err := c.sendLines(ctx, body)
	reply := &api.Results[api.Judged]{Results: make([]api.Judged, len(results))}
	for i, result := range results {
		reply.Results[i] = api.Judged{Verdict: result.Verdict, Revision: result.Revision}
	}
	return reply, err
}

func (c *call) sendLines(ctx context.Context, body *api.Import) ([]client.LineResult, error) {
	puts := body.Lines
	operations := make([]api.Operation, len(puts))
	for i := range puts {
		operations[i].Put = &puts[i]
	}
	return embedded(ctx, c, func() ([]client.LineResult, error) { return c.sendEmbeddedLines(ctx, body) }, operations...)
}

func (c *call) sendEmbeddedLines(ctx context.Context, body *api.Import) ([]client.LineResult, error) {
	owner, puts := body.Owner, body.Lines
	lines := make([]client.Line, len(puts))
	for i, p := range puts {
		lines[i] = client.Line{
			PutRequest: c.putRequest(owner, &p), Renewal: p.Renewal(), File: body.File, SameNames: body.SameNames, MayRevive: body.MayRevive,
			CreatedAt: orZero(p.CreatedAt), UpdatedAt: orZero(p.UpdatedAt), RenewedAt: orZero(p.RenewedAt), ExportedAt: orZero(p.ExportedAt),
		}
		if p.Origin != nil {
			lines[i].Origin = client.Origin{Record: p.Origin.Record, Revision: p.Origin.Revision, Trail: p.Origin.Trail}
		}
	}
	lines[0].After = body.After
	return c.client.Import(ctx, owner, lines, c.options()...)
}

// putCopy is a put of a line of an export, which is judged as in an import.
func (c *call) putCopy(ctx context.Context, owner string, p api.Put) (*api.Written, error) {
	results, err := c.sendLines(ctx, &api.Import{Owner: owner, Lines: []api.Put{p}})
	switch {
	case err != nil:
		return nil, err
	case skipped[results[0].Verdict] != nil:
		return nil, skipped[results[0].Verdict]
	}
	return written(&results[0].WriteResult), nil
}

var skipped = map[client.Verdict]*memory.Error{
	client.LineExpired: memory.Errorf(memory.InvalidRequest, "expires_at has passed, or a policy has ended the memory"),
	client.LineErased:  memory.Errorf(memory.StaleEpoch, "the memory, or one of its ancestors, has been erased since this copy was made, or its owner is closed until reopen_owner"),
	client.LineChanged: memory.Errorf(memory.RevisionMismatch, "the memory has been rewritten, or has gone, since this copy was made"),
}

func hasCopies(batch *api.Batch) bool {
	return slices.ContainsFunc(batch.Operations, func(op api.Operation) bool { return op.Put != nil && op.Put.Copies() })
}

// batchOfCopies takes a line alone, which is what the import of store version 2
// falls back to. A batch could not skip one line and save the others.
func (c *call) batchOfCopies(ctx context.Context, body *api.Batch) (*api.Results[any], error) {
	if len(body.Operations) > 1 {
		return nil, memory.Errorf(memory.InvalidRequest, "a batch takes no lines of an export; send them to %s", api.PathImport)
	}
	result, err := c.putCopy(ctx, body.Owner, *body.Operations[0].Put)
	return &api.Results[any]{Results: []any{result}}, err
}
