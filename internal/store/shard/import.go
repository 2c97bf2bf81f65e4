package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A line of an import is judged as it applies, by this shard's records, evidence
// and time. One that this cluster exported is never saved anew: its record is
// still here, or has died. Nor is one that comes back through another. One from
// elsewhere is saved once, unless an erase here came after it.

// clockError is more than two clusters' clocks may differ by. A line from further
// in the future is refused, so no clock can date a line after an erase that
// followed its import.
const clockError = 2 * time.Second

// An importing is the lines of one request.
type importing struct {
	*eraseTimes
	imports erase.Imports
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

// line saves or skips one line.
func (im *importing) line(op *wire.Op, result *wire.Result) *memory.Error {
	if op.Line.IsNotice() {
		return im.takeNotice(op.Line)
	}
	if err := cmp.Or(im.checkName(nameOf(im.req, op)), im.checkClock(op.Line)); err != nil {
		return err
	}
	c := im.candidateOf(op)
	var verdict wire.Verdict
	var refusal *memory.Error
	switch {
	case !op.Line.Copies():
		verdict = im.judgeNewWrite(c)
	case im.keepsPedigrees():
		verdict, refusal = im.judge(c)
	default:
		verdict = im.judgeAsVersion3(c)
		refusal = im.checkVersion3(op, verdict)
	}
	if im.looks > maxLooks {
		return memory.Errorf(memory.TooLarge, "the lines and their ancestors have had more than %d names and namespaces; send fewer lines at once", maxLooks)
	}
	result.Report = []byte(verdict)
	switch {
	case refusal != nil:
		return refusal
	case c.latest:
		im.end(op, c)
	case verdict != wire.LineSaved:
		result.Revision, result.ExpiresAt = c.found.Revision, c.found.ExpiresAt
		if im.imports.First != 0 && (verdict == wire.LineUnchanged || verdict == wire.LineChanged) {
			im.noteFormerOwners(c.formerOwners) // an earlier file may have brought the record without them
		}
	default:
		if err := im.put(&c.Op, result); err != nil {
			return err
		}
		if op.Line.Copies() && !c.ours {
			im.noteImport(op, c, erase.LeftAlone, result.Revision)
			im.noteFormerOwners(c.formerOwners)
		}
	}
	return nil
}

// end applies a line that has expired, as its write would have by now.
func (im *importing) end(op *wire.Op, c *candidate) {
	fate := erase.LeftAlone
	if c.alive {
		im.noteDeadline(c.live, im.time)
		im.owner.Delete(find(im.owner, c.names[0]), barrier.Expired)
	} else if c.imported == nil || c.imported.Fate == erase.TooLate {
		fate = erase.TooLate
	}
	im.noteImport(op, c, fate, 0)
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
	formerOwners []string // none unless it is from elsewhere, and has the name that its exporter gave it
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
	c.names = im.namesOf(nameOf(im.req, &c.Op))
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
	return im.owner.DeadlineOf(&record) <= im.time || im.mayHaveBeenHidden(c)
}

// isSameWrite reports whether a live record is the one that a line was copied from or to.
func (im *importing) isSameWrite(c *candidate, live barrier.Live) bool {
	line, sameTime := c.Line, live.Header().UpdatedAt == c.Line.UpdatedAt
	switch last := c.imported; {
	case c.ours: // revisions count by place, so without a time the line may be a former holder's
		return live.Revision() == line.Revision && (sameTime || line.UpdatedAt == 0 && line.Revision > line.Former.Revision)
	case last != nil:
		return live.Revision() == last.SavedAs && line.ExportedAt >= last.ExportedAt &&
			line.Record == last.Record && line.Revision == last.Revision && line.UpdatedAt == last.UpdatedAt
	default:
		return sameTime
	}
}

// judgeEdit lets a line that was edited in the file change its record. The record
// keeps its deadline where that may be newer than the line's: a renewal or a
// restore can have moved it, and a line without times may have a policy's.
func (im *importing) judgeEdit(c *candidate, live barrier.Live) wire.Verdict {
	old := live.Header()
	if c.Line.UpdatedAt == 0 || live.Revision() <= im.rules.RevisionBase || live.RenewedAt() > c.Line.RenewedAt {
		c.Lifetime.Deadline, c.Line.RenewedAt, c.Line.Renewal = live.OwnDeadline(), live.RenewedAt(), live.TTL()
	}
	c.Line.UpdatedAt = old.UpdatedAt
	c.edited = c.imported == nil || c.Line.ExportedAt == c.imported.ExportedAt
	if c.Lifetime.Deadline == live.OwnDeadline() && im.hasSameBytes(c, live) {
		c.found = old
		return wire.LineUnchanged
	}
	return wire.LineSaved
}

func (im *importing) hasSameBytes(c *candidate, live barrier.Live) bool {
	return c.Unindexed == live.Header().Unindexed && bytes.Equal(c.Embedding, live.Embedding()) &&
		bytes.Equal(memory.OnOneLine(c.Value), memory.OnOneLine(valueAs(im.owner, live, c.names[0])))
}

// wasSaved reports whether this line, or a later one of its record, has been saved here.
func (c *candidate) wasSaved() bool {
	switch last := c.imported; {
	case last == nil:
		return false
	case c.hasSameSource():
		return c.Line.Revision <= last.Revision && (last.UpdatedAt == 0 || c.Line.UpdatedAt <= last.UpdatedAt)
	default:
		return c.Line.UpdatedAt <= last.UpdatedAt
	}
}

func (c *candidate) hasSameSource() bool {
	return c.imported != nil && c.Line.Record != memory.Hash{} && c.Line.Record == c.imported.Record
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

func (im *importing) noteImport(op *wire.Op, c *candidate, fate erase.CopyFate, savedAs uint64) {
	line, place := op.Line, im.owner.Place()
	imported := erase.Imported{Record: line.Record, Revision: line.Revision, UpdatedAt: line.UpdatedAt, ExportedAt: line.ExportedAt}
	imported.First, imported.Dated = firstRecord(line), im.dateOf(c.Line)
	if !c.edited { // or the file that it was edited from could undo the edit
		imported.SavedAs = savedAs
	}
	if im.keepsPedigrees() {
		p := c.Line.Pedigree
		imported.Sequel = erase.Sequel{Fate: fate, WrittenAt: p.WrittenAt, RenewedAt: line.RenewedAt, Policies: im.rules.PolicyRevision}
		if im.noteUntraced(line, &imported); wasCopy(&imported) && p.Rekeyed {
			im.noteRekeyed(c.names[0])
		}
		if p.Record != (memory.Hash{}) && fate != erase.TooLate && !im.wasSavedElsewhere(c) { // or it would forget later content
			im.batch.Set(layout.Imported(place, p.Record), codec.Append(nil, &erase.Imported{UpdatedAt: p.WrittenAt}))
		}
	}
	im.batch.Set(layout.Imported(place, im.scope(op.Namespace, op.Key)), codec.Append(nil, &imported))
	if im.noteClusters(line) || im.imports.Last != im.time {
		im.imports.First, im.imports.Last = cmp.Or(im.imports.First, im.time), im.time
		im.batch.Set(layout.Imports(place), codec.Append(nil, &im.imports))
	}
}
