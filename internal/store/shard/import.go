package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A line of an import is judged as it applies, by this shard's records, evidence
// and time. One that this cluster exported goes by import_own.go, and any other
// copy by the mirror rule, in import_mirror.go.

// clockError is more than two clusters' clocks may differ by. A line from further
// in the future is refused, so no clock can date a line after an erase that
// followed its import.
const clockError = 2 * time.Second

// An importing is the lines of one request.
type importing struct {
	*eraseTimes
	imports   erase.Imports
	unsettled wire.Marks // that its lines need

	// Below store floor 5.
	exposed *exposure            // nil until a line needs it
	closed  map[memory.Hash]bool // by scope, as far as looked up
	formers map[string]bool      // the former owners that its lines have brought
}

// beginImport readies a request that has lines, after indexErases. Its refusal is not remembered.
func (w *writing) beginImport() *memory.Error {
	if !w.req.Imports() {
		return nil
	}
	w.importing = &importing{eraseTimes: w.erases, imports: importsOf(w.batch, w.owner), closed: map[memory.Hash]bool{}, formers: map[string]bool{}}
	formers := len(w.names().FormerRoots(w.req.Owner))
	if slices.ContainsFunc(w.req.Ops, func(op wire.Op) bool {
		return op.Line != nil && op.Line.Copies() && !op.Line.IsNotice() && op.Line.FormerPlaces < formers
	}) {
		return memory.Errorf(memory.Conflict, "a migration has just given this name to another owner; send the lines again")
	}
	return nil
}

var errTooManyLooks = memory.Errorf(memory.TooLarge, "the lines and their ancestors have had more than %d names and namespaces; send fewer lines at once", maxLooks)

// line saves or skips one line.
func (im *importing) line(op *wire.Op, result *wire.Result) *memory.Error {
	if im.StoreFence() < memory.PlainVersion {
		return im.lineAsVersion4(op, result)
	}
	if err := cmp.Or(im.rules.CheckName(im.req.NameOf(op)), im.checkClock(op.Line)); err != nil {
		return err
	}
	c := im.candidateOf(op)
	verdict, refusal := im.judge(c)
	switch result.Report = []byte(verdict); {
	case im.looks > maxLooks:
		return errTooManyLooks
	case refusal != nil:
		return refusal
	case verdict != wire.LineSaved && !c.latest:
		result.Revision, result.ExpiresAt = c.found.Revision, c.found.ExpiresAt
		return nil
	case c.ours || !op.Line.Copies():
		return im.put(&c.Op, result)
	}
	return im.take(op.Line, c, result)
}

func (im *importing) judge(c *candidate) (wire.Verdict, *memory.Error) {
	if !c.Line.Copies() {
		return im.judgeNewWrite(c), nil
	}
	im.identify(c)
	if c.live, c.alive = im.owner.Alive(c.names[0]); c.ours {
		return im.judgeOwn(c)
	}
	verdict, refusal := im.judgeCopy(c)
	return im.judgeLifetime(c, verdict, refusal)
}

// judgeLifetime amends the verdict on a copy that has expired. That still ends what it replaces.
func (im *importing) judgeLifetime(c *candidate, verdict wire.Verdict, refusal *memory.Error) (wire.Verdict, *memory.Error) {
	switch {
	case refusal != nil && c.alive:
	case c.Lifetime.Deadline <= im.time:
		c.latest, c.found = verdict == wire.LineSaved, memory.Record{}
		return wire.LineExpired, nil
	case verdict == wire.LineSaved && im.isCapped(c):
		c.latest = c.alive // or else it may come once the policy has gone
		return wire.LineExpired, nil
	}
	return verdict, refusal
}

// end applies a line that has expired, as its write would have by now.
func (im *importing) end(c *candidate) erase.CopyFate {
	if c.alive {
		im.notes.Deadline(c.live, im.time)
		im.owner.Delete(im.owner.Find(c.names[0]), barrier.Expired)
	} else if c.imported == nil || c.imported.Fate == erase.TooLate {
		return erase.TooLate
	}
	return erase.LeftAlone
}

func (im *importing) checkClock(line *wire.Line) *memory.Error {
	if max(line.UpdatedAt, line.RenewedAt, line.ExportedAt, writtenAt(line)) > im.time.Add(clockError) {
		return memory.Errorf(memory.InvalidRequest,
			"the line was written or exported in the future, since this cluster's time is %s; check the clocks of both clusters", im.time)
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
}

// candidateOf copies a line, so that judging may change it.
func (im *importing) candidateOf(op *wire.Op) *candidate {
	c := &candidate{Op: *op}
	c.Line, c.Lifetime = new(*op.Line), memory.Lifetime{Deadline: op.Lifetime.DeadlineAt(cmp.Or(op.Line.UpdatedAt, im.time))}
	return c
}

// judgeNewWrite judges a line that is no copy.
func (im *importing) judgeNewWrite(c *candidate) wire.Verdict {
	switch {
	case c.Lifetime.Deadline <= im.time:
		return wire.LineExpired
	case c.IfEpoch != nil && im.epoch > *c.IfEpoch:
		return wire.LineErased
	}
	return wire.LineSaved
}

// identify finds out what the shard knows of a copy.
func (im *importing) identify(c *candidate) {
	c.IfEpoch, c.IfOwnerEpoch, c.IfSourcesEpoch, c.BasedOn = nil, nil, nil, nil // they count another cluster's erases, or another owner's
	c.names = im.namesOf(im.req.NameOf(&c.Op))
	cluster := wire.ClusterID(im.rules.Hasher)
	for _, n := range c.names {
		id := wire.RecordID(cluster, n)
		c.ours, c.returned = c.ours || id == c.Line.Record, c.returned || id == c.Line.First
	}
	c.imported = im.lastImport(c.names)
}

// isCapped reports whether a policy has ended a line.
func (im *importing) isCapped(c *candidate) bool {
	record := memory.Record{Name: c.names[0], ExpiresAt: c.Lifetime.Deadline}
	im.date(&c.Op, &record)
	return im.owner.DeadlineOf(&record) <= im.time || im.mayHaveBeenHidden(c, max(c.Line.UpdatedAt, c.Line.RenewedAt))
}

// date gives a record the times of its line, so that no policy counts anew, and a
// renewal gives what it gave before.
func (w *writing) date(op *wire.Op, record *memory.Record) {
	if line := op.Line; line != nil {
		record.UpdatedAt = w.dateOf(line)
		record.CreatedAt = min(cmp.Or(record.CreatedAt, line.CreatedAt, record.UpdatedAt), record.UpdatedAt)
		record.RenewedAt, record.TTL = min(line.RenewedAt, w.time), line.Renewal
		record.Pedigree = cmp.Or(line.Pedigree, record.Pedigree)
	}
}

func (w *writing) dateOf(line *wire.Line) memory.Time {
	return min(cmp.Or(line.UpdatedAt, w.time), w.time)
}

// isIntact reports whether the live record is as the last line left it.
func (c *candidate) isIntact() bool {
	return c.alive && c.imported != nil && c.live.Revision() == c.imported.SavedAs
}
