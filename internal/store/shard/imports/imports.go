// Package imports judges the lines of an import as they apply, by the shard's records, evidence
// and time, and says what an export must hand on for that. A line that this cluster exported
// goes by own.go, and any other copy by the rule in mirror.go.
package imports

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/wire"
)

// ClockError is more than two clusters' clocks may differ by. A line from further
// in the future is refused, so no clock can date a line after an erase that
// followed its import.
const ClockError = 2 * time.Second

// An Entry is what lines need of the log entry that brings them.
type Entry struct {
	Batch  kv.Batch
	Time   memory.Time
	Terms  wire.PolicyTerms // of the policies in the time that restores have lost
	Owners wire.Owners      // whom its key may use
	Erases *erase.Times
	Notes  *journal.Notes
	Put    func(*wire.Op, *wire.Result) *memory.Error // applies a Put or a Touch
	Renew  func(*wire.Op, barrier.Live) memory.Time   // applies a Touch that keeps the revision

	NameClosed bool // though its owner may be open
}

// An Import is the lines of one request.
type Import struct {
	Evidence
	entry     Entry
	req       *wire.Request
	epoch     uint64 // the owner's, before the request
	imports   erase.Imports
	unsettled wire.Marks
	marks     wire.Marks           // those that the shard has, or has asked for
	here      memory.Hash          // the cluster
	records   memory.Hasher        // makes its RecordIDs
	allScopes map[memory.Hash]bool // that have evidence, if the owner had none before the request
	vacant    bool
	whole     bool // it judges as store version 6 does

	inHand     candidate
	lineInHand wire.Line
	encoded    []byte

	// Below store floor 5.
	exposed *exposure            // nil until a line needs it
	closed  map[memory.Hash]bool // by scope, as far as looked up
	formers map[string]bool      // the former owners that its lines have brought
}

// Begin comes before any of the request's operations.
func Begin(e Evidence, req *wire.Request, entry Entry) (*Import, *memory.Error) {
	im := &Import{Evidence: e, entry: entry, req: req, epoch: e.owner.Epoch(), closed: map[memory.Hash]bool{}, formers: map[string]bool{}}
	im.marks = slices.Concat(e.rules.Marks.All(), e.rules.WantedMarks)
	im.whole = e.rules.StoreFence() >= memory.WholeVersion
	im.here = wire.ClusterHash(e.rules.Hasher)
	im.records = wire.RecordHasher(im.here.String())
	if !e.load(layout.Imports(e.owner.Place()), &im.imports) {
		im.allScopes = make(map[memory.Hash]bool, len(req.Ops))
	}
	formers := len(e.names().FormerRoots(req.Owner))
	if slices.ContainsFunc(req.Ops, func(op wire.Op) bool {
		return op.Line != nil && op.Line.Copies() && !op.Line.IsNotice() && op.Line.FormerPlaces < formers
	}) {
		return nil, memory.Errorf(memory.Conflict, "a migration has just given this name to another owner; send the lines again")
	}
	return im, nil
}

// Unsettled returns the marks without which its lines may not stay. The nil Import needs none.
func (im *Import) Unsettled() wire.Marks {
	if im == nil {
		return nil
	}
	return im.unsettled
}

// IsVacant reports whether the line in hand is known to have no row under its name.
func (im *Import) IsVacant() bool { return im.vacant }

var errTooManyLooks = memory.Errorf(memory.TooLarge, "the lines and their ancestors have had more than %d names and namespaces; send fewer lines at once", erase.MaxLooks)

// Line saves or skips one line.
func (im *Import) Line(op *wire.Op, result *wire.Result) *memory.Error {
	if im.rules.StoreFence() < memory.PlainVersion {
		return im.lineAsVersion4(op, result)
	}
	if err := cmp.Or(im.rules.CheckName(im.req.NameOf(op)), im.checkClock(op.Line)); err != nil {
		return err
	}
	if im.owner.Closed() || im.entry.NameClosed {
		result.Report = []byte(wire.LineErased)
		return nil
	}
	im.vacant = false
	c := im.candidateOf(op)
	verdict, refusal := im.judge(op.Line, c)
	switch result.Report = []byte(verdict); {
	case im.entry.Erases.LookedTooLong():
		return errTooManyLooks
	case refusal != nil:
		return refusal
	case verdict != wire.LineSaved && !c.latest:
		result.Revision, result.ExpiresAt = c.found.Revision, c.found.ExpiresAt
		return nil
	case c.ours:
		return im.putOwn(c, result)
	case !op.Line.Copies():
		return im.entry.Put(&c.Op, result)
	}
	return im.take(op.Line, c, result)
}

// judge may change the candidate, which is a copy of the line.
func (im *Import) judge(line *wire.Line, c *candidate) (wire.Verdict, *memory.Error) {
	if !c.Line.Copies() {
		return im.judgeNewWrite(c), nil
	}
	im.trace(c)
	row := im.owner.Find(c.names[0])
	if im.vacant = row == nil; !im.vacant {
		live, fate := im.owner.Judge(row)
		c.live, c.alive = live, fate == barrier.Alive
	}
	if c.ours {
		c.imported = im.lastImport(c.names)
		return im.judgeOwn(c)
	}
	word := c.word()
	verdict, refusal := im.judgeCopy(c)
	if verdict == wire.LineSaved && (c.thread == nil || c.bringsContent()) && im.outlastsLostLine(line, c) {
		verdict, refusal = "", errLaterLineLost
	}
	if c.thread != nil {
		verdict, refusal = im.judgeInThread(c, word, verdict, refusal)
	}
	verdict, refusal = im.judgeLifetime(c, verdict, refusal)
	if verdict == wire.LineSaved && refusal == nil {
		refusal = im.checkTraced(c)
	}
	return verdict, refusal
}

// judgeLifetime amends the verdict on a copy that has expired. That still ends what it replaces.
func (im *Import) judgeLifetime(c *candidate, verdict wire.Verdict, refusal *memory.Error) (wire.Verdict, *memory.Error) {
	switch {
	case refusal != nil && c.alive:
	case c.Lifetime.Deadline <= im.entry.Time:
		c.latest, c.found = verdict == wire.LineSaved, memory.Record{}
		return wire.LineExpired, nil
	case verdict == wire.LineSaved && im.isCapped(c):
		c.latest = c.alive // or else it may come once the policy has gone
		return wire.LineExpired, nil
	}
	return verdict, refusal
}

// end applies a line that has expired, as its write would have by now.
func (im *Import) end(c *candidate) erase.CopyFate {
	if c.alive {
		im.entry.Notes.Deadline(c.live, im.entry.Time)
		im.owner.End(im.owner.Find(c.names[0]))
	} else if c.imported == nil || c.imported.Fate == erase.TooLate {
		return erase.TooLate
	}
	return erase.LeftAlone
}

func (im *Import) checkClock(line *wire.Line) *memory.Error {
	if max(line.UpdatedAt, line.RenewedAt, line.ExportedAt, writtenAt(line)) > im.entry.Time.Add(ClockError) {
		return memory.Errorf(memory.InvalidRequest,
			"the line was written or exported in the future, since this cluster's time is %s; check the clocks of both clusters", im.entry.Time)
	}
	return nil
}

// A candidate is a line as it would be saved, and what the shard knows of it.
type candidate struct {
	wire.Op
	names    []memory.Name
	ours     bool            // this cluster exported it
	returned bool            // this cluster wrote it, and another exported it
	imported *erase.Imported // the last line that was saved under any of its names
	edited   bool            // it changes the very record that it was copied from or to
	found    memory.Record   // if it leaves that unchanged

	// From store version 4 on.
	live         barrier.Live // under its name
	alive        bool
	latest       bool     // it has expired, and would have been saved otherwise
	mirrored     bool     // see wire.Line.Mirrors; from store version 5 on
	formerOwners []string // in store version 4; none unless it is from elsewhere, and has the name that its exporter gave it

	// From store version 6 on.
	thread *thread
	moves  erase.Word // its own, if that is the latest of its thread
	renews bool       // it moves the deadline of a record that its source has not touched
}

// candidateOf copies a line, so that judging may change it. The next call overwrites the copy.
func (im *Import) candidateOf(op *wire.Op) *candidate {
	c := &im.inHand
	*c, im.lineInHand = candidate{Op: *op}, *op.Line
	c.Line, c.Lifetime = &im.lineInHand, memory.Lifetime{Deadline: op.Lifetime.DeadlineAt(cmp.Or(op.Line.UpdatedAt, im.entry.Time))}
	return c
}

// judgeNewWrite judges a line that is no copy.
func (im *Import) judgeNewWrite(c *candidate) wire.Verdict {
	switch {
	case c.Lifetime.Deadline <= im.entry.Time:
		return wire.LineExpired
	case c.IfEpoch != nil && im.epoch > *c.IfEpoch:
		return wire.LineErased
	}
	return wire.LineSaved
}

// identify finds out what the shard knows of a copy.
func (im *Import) identify(c *candidate) {
	im.trace(c)
	c.imported = im.lastImport(c.names)
}

// trace finds a copy's names, and whether it is from here.
func (im *Import) trace(c *candidate) {
	c.IfEpoch, c.IfOwnerEpoch, c.IfSourcesEpoch, c.BasedOn = nil, nil, nil, nil // they count another cluster's erases, or another owner's
	c.names = im.entry.Erases.NamesOf(im.req.NameOf(&c.Op))
	for _, n := range c.names {
		id := im.records.Name(n)
		c.ours, c.returned = c.ours || id == c.Line.Record, c.returned || id == c.Line.First
	}
}

// isCapped reports whether a policy has ended a line.
func (im *Import) isCapped(c *candidate) bool {
	record := memory.Record{Name: c.names[0], ExpiresAt: c.Lifetime.Deadline}
	Date(&c.Op, &record, im.entry.Time)
	return im.owner.DeadlineOf(&record) <= im.entry.Time || im.mayHaveBeenHidden(c, refreshedAt(c.Line))
}

// Date gives a record the times of its line, so that no policy counts anew, and a
// renewal gives what it gave before.
func Date(op *wire.Op, record *memory.Record, now memory.Time) {
	if line := op.Line; line != nil {
		record.UpdatedAt = dateOf(line, now)
		record.CreatedAt = min(cmp.Or(record.CreatedAt, line.CreatedAt, record.UpdatedAt), record.UpdatedAt)
		record.RenewedAt, record.TTL = min(line.RenewedAt, now), line.Renewal
		record.Pedigree = cmp.Or(line.Pedigree, record.Pedigree)
	}
}

func dateOf(line *wire.Line, now memory.Time) memory.Time {
	return min(cmp.Or(line.UpdatedAt, now), now)
}

// isIntact reports whether the live record is as the last line left it.
func (c *candidate) isIntact() bool {
	return c.alive && c.imported != nil && c.live.Revision() == c.imported.SavedAs
}
