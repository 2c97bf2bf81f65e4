package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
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

	// File names the file of a line from below store floor 5: the same text for all its lines, and another
	// for any other export. Without it, the lines of each Import count as a file of their own.
	File string
	// SameNames is your word that whatever of this export has been in this cluster had the same name here,
	// and came at store floor 3 or later.
	SameNames bool
	// MayRevive lets in content from before this cluster left store floor 5, though an import
	// of that time may have had it, and it may have expired here.
	MayRevive bool
	// After, in the first line of an Import, is the IdempotencyKey of an earlier one for the same owner, which may still
	// be under way. This one gets ErrConflict unless that one applies first.
	After string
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
// does one that cannot be judged: with ErrConflict.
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
	namesFirstOwner := func(line Line) bool {
		return line.Origin.Trail.Pedigree != nil && line.Origin.Trail.Pedigree.FirstOwner
	}
	takesFirstOwners := slices.ContainsFunc(lines, namesFirstOwner) && c.NeedStoreFloor(ctx, memory.FirstOwners) == nil
	ops := make([]wire.Op, len(lines))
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
			MayRevive: line.MayRevive,
		}
		if !takesFirstOwners {
			ops[i].Line.Trail = line.Origin.Trail.WithoutFirstOwner()
		}
	}
	if len(lines) > 0 && lines[0].After != "" {
		ops[0].Line.After = session.IDOfKey(known.Hasher, lines[0].After)
	}
	nameFiles(wire.ClusterHash(known.Placer()), owner, lines, ops)
	e := newExchange[[]LineResult](c, owner, len(ops))
	copy(e.request.Ops, ops)
	e.decodeAll = lineResults
	return e.do(ctx, options)
}

// nameFiles gives each of another cluster's lines its series.
func nameFiles(here memory.Hash, owner string, lines []Line, ops []wire.Op) {
	var unnamed []*wire.Line
	sum, firstNamed := []byte("lines "), true
	for i := range ops {
		op, line := &ops[i], ops[i].Line
		if !line.Mirrors(here, memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}) {
			continue
		}
		if line.SameNames = lines[i].SameNames; lines[i].File != "" {
			line.File = memory.Hasher{}.Text("file " + lines[i].File)
		} else if line.Layout == (memory.Hash{}) {
			unnamed, firstNamed = append(unnamed, line), firstNamed && line.IsFirstNamed(op.Derives())
			sum = fmt.Append(sum, line.Record, line.Revision, int64(line.ExportedAt), ";")
		}
	}
	if firstNamed { // their names agree in all files, so they share a series and wait for no mark each
		sum = []byte("first names")
	}
	file := memory.Hasher{}.Text(string(sum))
	for _, line := range unnamed {
		line.File = file
	}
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
