package imports

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// The mirror rule. Judging a copy by its name is right until its source changes names. So the cluster
// keeps a mark of how far it has mirrored each series of files. A line that would bring in content is
// refused if it was born no later than the mark of another series on its path.
//
// Whatever has been here came in some series, and was born by that one's mark. So a line that passes is
// new, or has the name that it had here. A first import meets no mark, and is whole.

// markStep is what marks are rounded up to, so that an import from a running export seldom waits for one.
const markStep = memory.Time(time.Minute / time.Microsecond)

const orSameNames = "; if it can only have had this name here, and was not imported below store floor 3, say so with --same-names (same_names)"

var errMadeOfOurs = memory.Errorf(memory.Conflict, "the line may be derived from this cluster's own memories, which may have had other names here and have been erased"+orSameNames)

// judgeCopy judges a copy that this cluster did not export, as if it had not expired.
func (im *Import) judgeCopy(c *candidate) (wire.Verdict, *memory.Error) {
	c.mirrored = c.Line.Mirrors(im.here, c.names[0])
	verdict, refusal := im.judgeByName(c)
	if verdict == wire.LineSaved && c.bringsContent() && c.mirrored && !c.Line.SameNames {
		if refusal := im.checkMarks(c); refusal != nil {
			return "", refusal
		}
	}
	return verdict, refusal
}

func (c *candidate) bringsContent() bool { return c.Kind == wire.Put }

// checkMarks refuses content that may have been here under another name.
func (im *Import) checkMarks(c *candidate) *memory.Error {
	line, derived := c.Line, c.Derives()
	born, _ := line.PutBetween(im.entry.Time)
	if born = min(born, line.UpdatedAt); derived { // an edit is as old as the write that it changes
		born = 0
	}
	if derived && (im.mayHaveExported(c) || line.LeavesOutClusters()) {
		return errMadeOfOurs
	}
	series, firstNamed, firstOwned := line.Series(), line.IsFirstNamed(derived), line.IsFirstOwned(derived)
	for _, mark := range im.marks {
		namesAgree := mark.Series == series && series != memory.Hash{} || firstNamed && mark.FirstNamed || firstOwned && im.isAnothers(mark)
		if !namesAgree && born <= mark.Until && line.MayHaveBeenIn(mark.Cluster, c.names[0], derived) {
			return errOtherSeries(mark)
		}
	}
	return nil
}

// isAnothers reports whether a mark is another tenant's, and is first-named or never had a source. Only a line with its
// owner's first name may pass it, since any other's owner may have been renamed out of that tenant.
func (im *Import) isAnothers(mark wire.Mark) bool {
	reaches := func(owner string) bool {
		return wire.OwnersLike(im.rules.Hasher, owner, mark.Owners.Bytes) == mark.Owners
	}
	return (mark.SparesOthers() || mark.FirstNamed && mark.Owners != wire.Owners{}) &&
		!reaches(im.req.Owner) && !slices.ContainsFunc(im.names().OtherNames(im.req.Owner), reaches)
}

func errOtherSeries(mark wire.Mark) *memory.Error {
	taken := fmt.Sprintf("has taken files of another series (%s) from its source", mark.Series)
	if mark.Series == (memory.Hash{}) {
		taken = "may have held memories of its source under names that it has not noted, as below store floor 5 or in the time that a restore lost"
	}
	return memory.Errorf(memory.Conflict, "the memory may have been here under another name, since this cluster %s, up to %s"+orSameNames, taken, mark.Until)
}

// take applies a copy that is saved or that ends its elder, and keeps the evidence.
func (im *Import) take(line *wire.Line, c *candidate, result *wire.Result) *memory.Error {
	fate := erase.LeftAlone
	if c.bringsContent() {
		c.Line.Pedigree = im.pedigreeToStore(c)
		im.needMarks(line, c)
	} else if !c.isIntact() || c.imported.Fate == erase.Rewritten || c.imported.Fate == erase.Touched {
		if fate = erase.Rewritten; c.thread != nil {
			fate = erase.Touched
		}
	}
	if c.latest {
		if im.end(c) == erase.TooLate {
			fate = erase.TooLate
		}
	} else if c.renews {
		result.Revision, result.ExpiresAt = c.live.Revision(), im.entry.Renew(&c.Op, c.live)
	} else if err := im.entry.Put(&c.Op, result); err != nil {
		return err
	}
	if c.thread != nil {
		im.noteInThread(c)
	}
	if im.whole {
		im.noteDeadline(line, c)
	}
	im.noteLine(line, c, &erase.Imported{
		Record: line.Record, Revision: line.Revision, UpdatedAt: line.UpdatedAt, ExportedAt: line.ExportedAt,
		SavedAs: result.Revision, First: firstRecord(line), Dated: dateOf(line, im.entry.Time),
		Sequel: erase.Sequel{Fate: fate, WrittenAt: c.Line.Pedigree.WrittenAt, RenewedAt: line.RenewedAt, Policies: im.rules.PolicyRevision},
	})
	return nil
}

func (im *Import) pedigreeToStore(c *candidate) *memory.Pedigree {
	stored, here := &memory.Pedigree{Imported: true}, im.here
	if p := c.Line.Pedigree; p != nil && c.mirrored {
		stored.Been = slices.DeleteFunc(slices.Clone(p.Been), func(cluster memory.Hash) bool { return cluster == here })
	}
	if len(stored.Been) == memory.MaxTrailClusters { // the last is where it was put, and must know it again
		stored.Been = []memory.Hash{memory.AnyCluster, stored.Been[len(stored.Been)-1]}
	}
	stored.WrittenAt = knownPut(c.Line)
	return stored
}

// needMarks notes the marks that must be settled before the line may stay.
func (im *Import) needMarks(line *wire.Line, c *candidate) {
	if !c.mirrored {
		return
	}
	until := max(cmp.Or(line.ExportedAt, im.entry.Time.Add(ClockError)), line.UpdatedAt, writtenAt(line))
	for _, cluster := range line.Path(c.Derives()) {
		mark := wire.Mark{Series: line.Series(), Cluster: cluster, FirstNamed: line.IsFirstNamed(c.Derives()), Until: until, Owners: im.entry.Owners}
		mark.LostSource = mark.SparesOthers() && len(line.Clusters) > 0 // its exporter has left that out
		if !im.rules.Marks.Settled.Cover(mark) {
			mark.Until += markStep - until%markStep
			im.unsettled = im.unsettled.With(mark)
		}
	}
}
