package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/session"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// ForExport is what a copy of a Memory needs, and other readers do not.
type ForExport struct {
	Own       Expiry        // the record's own deadline, whatever the policies
	Renewal   time.Duration // the lifetime that a renewal gives
	RenewedAt time.Time     // zero if it has had no renewal
	ReadAt    time.Time     // on the cluster's clock
	Trail     Trail         // for the Origin of its Line
}

// A Trail says which clusters a copy has been through. Hand it on unchanged.
type Trail = memory.Trail

// A Line is a put that may be a copy of an earlier write. Leave out what is not
// known: without Origin and UpdatedAt it is a new write.
type Line struct {
	PutRequest
	Origin                                      Origin
	CreatedAt, UpdatedAt, RenewedAt, ExportedAt time.Time
	Renewal                                     time.Duration
}

// An Origin says which record of which cluster a Line was read from.
type Origin struct {
	Record   [16]byte
	Revision uint64
	Trail    Trail
}

// A Verdict is what became of a Line.
type Verdict = wire.Verdict

// The verdicts. Only with the first has anything been written.
const (
	LineSaved     = wire.LineSaved
	LineUnchanged = wire.LineUnchanged // the record is there, as the line has it
	LineExpired   = wire.LineExpired   // by its deadline, or by a policy
	LineErased    = wire.LineErased    // an erase covers it, or one of its ancestors
	LineChanged   = wire.LineChanged   // the record has been rewritten, or has gone
)

// A LineResult answers a Line.
type LineResult struct {
	Verdict     Verdict
	WriteResult // of the record, if it was saved or is unchanged
}

// Import saves those of an owner's lines that revive nothing and undo no later
// write, in order and atomically. A line that no put could save fails them all, and so
// does one that cannot be judged: with ErrConflict. Below store floor 3 all get ErrNeedsFloor.
func (c *Client) Import(ctx context.Context, owner string, lines []Line, options ...CallOption) ([]LineResult, error) {
	if c.link.session.Map() == nil {
		if err := c.Ping(ctx); err != nil {
			return nil, err
		}
	}
	for {
		known := c.link.session.Map()
		results, err := c.importBy(ctx, known, owner, lines, options)
		if !errors.Is(err, ErrConflict) || c.Ping(ctx) != nil || len(c.link.session.Map().OwnerRenames) <= len(known.OwnerRenames) {
			return results, err
		}
	}
}

// importBy is refused if the map lacks a rename that concerns the owner.
func (c *Client) importBy(ctx context.Context, known *wire.Map, owner string, lines []Line, options []CallOption) ([]LineResult, error) {
	names, err := rekey.NewHistory(known.OwnerRenames)
	if err != nil {
		return nil, err
	}
	places := names.FormerPlaces(known.Placer(), owner)
	former, err := c.formerTraces(ctx, owner, places)
	if err != nil {
		return nil, err
	}
	ops, formers := make([]wire.Op, len(lines)), 0
	for i, line := range lines {
		its, err := line.fill(&ops[i])
		if its != "" && its != owner {
			err = memory.Errorf(ErrInvalidRequest, "its owner is not the import's; send one import for each owner")
		}
		if err != nil {
			return nil, wire.InOp(err, i, len(lines))
		}
		ops[i].Line = &wire.Line{
			Record: line.Origin.Record, Revision: line.Origin.Revision, Trail: line.Origin.Trail, Renewal: line.Renewal, Former: former, FormerPlaces: len(places),
			CreatedAt: instant(line.CreatedAt), UpdatedAt: instant(line.UpdatedAt), RenewedAt: instant(line.RenewedAt), ExportedAt: instant(line.ExportedAt),
		}
		if err := ops[i].Line.CheckFormerOwners(); err != nil {
			return nil, wire.InOp(err, i, len(lines))
		}
		if formers += len(ops[i].Line.FormerOwners); formers > memory.MaxFormerOwnersInBatch {
			return nil, memory.Errorf(ErrTooLarge, "the lines have more than %d former_owners, counting repeats; send fewer lines at once", memory.MaxFormerOwnersInBatch)
		}
	}
	if err := c.giveNotice(ctx, wire.Notices(known.Placer(), owner, names.Root(owner), names.OtherNames(owner), ops), options); err != nil {
		return nil, err
	}
	return c.sendLines(ctx, owner, ops, options)
}

var errNoNotice = memory.Errorf(ErrConflict, "the other cluster has renamed the owner, and below store floor %[1]d this one cannot tie their names together; "+
	"re-key it as the other was, or upgrade and run `lethe floor raise --fleet store %[1]d`", memory.MendedVersion)

// giveNotice does not fail in doubt, since no line has been sent yet.
func (c *Client) giveNotice(ctx context.Context, notices map[string][]wire.Op, options []CallOption) error {
	for _, former := range slices.Sorted(maps.Keys(notices)) {
		switch _, err := c.sendLines(ctx, former, notices[former], append(slices.Clip(options), IdempotencyKey(""))); {
		case errors.Is(err, ErrNeedsFloor):
			return errNoNotice
		case errors.Is(err, ErrOutcomeUnknown):
			return memory.Errorf(ErrUnavailable, "the owner's former name could not be looked up, or that waits for the backup target; try again")
		case err != nil:
			return err
		}
	}
	return nil
}

func (c *Client) sendLines(ctx context.Context, owner string, ops []wire.Op, options []CallOption) ([]LineResult, error) {
	e := newExchange[[]LineResult](c, owner, len(ops))
	copy(e.request.Ops, ops)
	e.decodeAll = lineResults
	return e.do(ctx, options)
}

func lineResults(_ *Client, _ []wire.Op, reply session.Reply) ([]LineResult, error) {
	results := make([]LineResult, len(reply.Results))
	for i, r := range reply.Results {
		if results[i] = (LineResult{Verdict(r.Report), WriteResult{Epoch: r.Epoch}}); r.Revision != 0 {
			results[i].Revision, results[i].Expiry = r.Revision, expiryOf(r.ExpiresAt)
		}
	}
	return results, nil
}

// formerTraces asks about the erases and imports of the owners who had this name before.
func (c *Client) formerTraces(ctx context.Context, owner string, places []memory.Hash) (sum wire.Traces, _ error) {
	for _, place := range places {
		op := operation{owner: owner, Op: wire.Op{Kind: wire.GetTraces, Row: wire.RowRef{Place: place}}}
		traces, err := one(ctx, c, op, nil, answer.traces)
		if err != nil {
			return sum, err
		}
		sum.Erased, sum.Imported, sum.Revision = max(sum.Erased, traces.Erased), max(sum.Imported, traces.Imported), max(sum.Revision, traces.Revision)
	}
	return sum, nil
}

func (a answer) traces() (traces wire.Traces, err error) {
	err = codec.Decode(a.Report, &traces)
	return traces, err
}

func forExport(f *memory.ForExport) *ForExport {
	if f == nil {
		return nil
	}
	converted := &ForExport{Own: expiryOf(f.OwnDeadline), Renewal: f.Renewal, ReadAt: f.ReadAt.UTC(), Trail: f.Trail}
	if f.RenewedAt != 0 {
		converted.RenewedAt = f.RenewedAt.UTC()
	}
	return converted
}
