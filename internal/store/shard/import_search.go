package shard

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A copySearch is mayHaveGoneUnderOtherName for an owner with too many copies for one entry. It is part of a Proof.
type copySearch struct {
	lines []searchedLine
	// A copy that was written before all the lines fits none, if it is also older than all their content, or was exported once all had settled.
	firstWrite, firstContent, lastSettled memory.Time

	from  memory.Hash
	looks int
	found *memory.Error
}

type searchedLine struct {
	wire.Line
	op        int
	knownName bool
	// settledBy, unless zero, is a time from which no export has shown an earlier write of the line's record.
	settledBy memory.Time
}

// keysPerCopyRow is how many keys of evidence cost as much as one row.
const keysPerCopyRow = 16

// MaySearchCopies reports whether a request has lines that may need a Proof; see SearchesCopies.
func MaySearchCopies(req *wire.Request) bool {
	return slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.Line != nil && op.Line.Record != memory.Hash{} })
}

func mayBeRekeyed(r kv.Reader, place memory.Hash, line *wire.Line) bool {
	return line != nil && line.Record != memory.Hash{} && (!hasFirstName(line) || precedesUntracedCopy(r, place, line))
}

// SearchesCopies is true of such lines long before their owner has too many copies for one entry, so imports that wait in the log do not matter.
func SearchesCopies(r kv.Reader, place memory.Hash, req *wire.Request) bool {
	if !slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return mayBeRekeyed(r, place, op.Line) }) {
		return false
	}
	count := 0
	for range erase.AllImported(r, place, memory.Hash{}) {
		if count++; count == sampledCopies {
			return true
		}
	}
	return false
}

// newCopySearch returns nil unless a line may be saved.
func (s *State) newCopySearch(r packed.Reader, o *barrier.Owner, req *wire.Request, now memory.Time) *copySearch {
	var lines []searchedLine
	for i := range req.Ops {
		op := &req.Ops[i]
		if !mayBeRekeyed(r, o.Place(), op.Line) || op.Lifetime.DeadlineAt(cmp.Or(op.Line.UpdatedAt, now)) <= now {
			continue
		}
		c := s.foreignCandidate(r, o, req, op)
		if c == nil || c.imported != nil && (!precedesUntracedCopy(r, o.Place(), op.Line) || !c.mustReplaceLive()) {
			continue
		}
		line := searchedLine{Line: *op.Line, op: i, knownName: c.imported != nil}
		line.Pedigree = cmp.Or(line.Pedigree, new(memory.Pedigree))
		// Through a third cluster, a write can reach an export long after its time.
		if line.UpdatedAt != 0 && len(line.Clusters) == 1 && slices.Equal(line.Clusters, importsOf(r, o).From) {
			line.settledBy = line.UpdatedAt.Add(notAfterSlack)
		}
		lines = append(lines, line)
	}
	if lines == nil {
		return nil
	}
	c := &copySearch{lines: lines, firstWrite: memory.UntilErased, firstContent: memory.UntilErased}
	for i := range lines {
		line := &lines[i]
		c.firstWrite, c.firstContent = min(c.firstWrite, line.UpdatedAt), min(c.firstContent, earliestUpdate(&line.Line))
		c.lastSettled = max(c.lastSettled, cmp.Or(line.settledBy, memory.UntilErased))
	}
	return c
}

// foreignCandidate returns nil unless another cluster exported a line under its name.
func (s *State) foreignCandidate(r packed.Reader, o *barrier.Owner, req *wire.Request, op *wire.Op) *candidate {
	c := &candidate{Op: *op, names: s.names().Past().Names(nameOf(req, op))}
	ours := func(name memory.Name) bool {
		return wire.RecordID(wire.ClusterID(s.rules.Hasher), name) == op.Line.Record
	}
	if slices.ContainsFunc(c.names, ours) || len(op.Line.Clusters) > 0 && isRenamedInFile(c, op.Line.Clusters[0]) {
		return nil
	}
	for _, found := range s.importsUnder(r, o, c.names[0]) {
		if c.imported == nil || found.IsAfter(c.imported) {
			c.imported = found
		}
	}
	if c.imported != nil {
		if row := find(o, c.names[0]); row != nil {
			live, fate := o.Judge(row)
			c.live, c.alive = live, fate == barrier.Alive
		}
	}
	return c
}

// mustReplaceLive reports whether a line under a known name cannot be one that is skipped, and so is
// offered again with its file. The search knows no erases, and one may have met an ancestor.
func (c *candidate) mustReplaceLive() bool { return c.followsLive() && len(c.Ancestors) == 0 }

// fits rules out more than an entry does, since some copy is likely to run out during a long import.
func (l *searchedLine) fits(earlier *erase.Imported) bool {
	if l.knownName && l.ExportedAt >= earlier.ExportedAt {
		return false
	}
	shownOtherwise := l.settledBy != 0 && l.settledBy < earlier.ExportedAt && earlier.UpdatedAt != 0 && earlier.UpdatedAt < l.UpdatedAt
	return !shownOtherwise && mayBeSameRecord(&l.Line, earlier)
}

// slice reports whether the search is over. It leaves an owner whom the entry can search to that entry.
func (c *copySearch) slice(r packed.Reader, o *barrier.Owner, ops int) (done bool, refusal *memory.Error) {
	budget := proofSlice * keysPerCopyRow
	for scope, earlier := range erase.AllImported(r, o.Place(), c.from) {
		if budget--; budget < 0 {
			c.from = scope
			return false, nil
		}
		exposed := exposedCopy{Imported: earlier}
		if i := c.firstEnded(o, &exposed); i >= 0 {
			c.found = wire.InOp(errOtherName, c.lines[i].op, ops)
		}
		if exposed.lookedUp {
			budget -= keysPerCopyRow
		}
		if c.looks++; c.looks > maxLooks && c.found != nil {
			return true, c.found
		}
	}
	return true, nil
}

func (c *copySearch) firstEnded(o *barrier.Owner, earlier *exposedCopy) int {
	before := earlier.UpdatedAt != 0 && earlier.UpdatedAt < c.firstWrite && (earlier.UpdatedAt < c.firstContent || c.lastSettled < earlier.ExportedAt)
	if c.found == nil && !before && wasCopy(&earlier.Imported) {
		for i := range c.lines {
			if line := &c.lines[i]; line.fits(&earlier.Imported) && earlier.endedContentOf(o, &line.Line) {
				return i
			}
		}
	}
	return -1
}
