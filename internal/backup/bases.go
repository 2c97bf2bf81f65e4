package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// A cluster that was restored from a later backup, its base, began with the deadlines, threads and sources
// of that one, and its notes go on from those. So a history marks where each base was taken, and at
// that restore a record goes back to how it was there.

// basePartsName is a copy of what that takes of the base's manifest, since older backups may outlast it.
func basePartsName(stream uint64) string { return baseName(stream) + "-parts" }

// copyBaseParts goes with every pulse, since store version 5 restored without it.
func copyBaseParts(b Bucket, stream uint64, base memory.Time) error {
	if _, err := get(b, basePartsName(stream)); !unusable(err) {
		return err
	}
	m, err := getOne[manifest](b, backupPrefix(base)+manifestName)
	if err != nil {
		return err
	}
	return putJSON(b, basePartsName(stream), manifest{Stream: m.Stream, Parts: m.Parts})
}

// readBases returns the manifest of each successor's base, or nil where that is the backup itself.
func (s *source) readBases(backup memory.Time) ([]*manifest, error) {
	bases := make([]*manifest, len(s.successors))
	for i, stream := range s.successors {
		base, err := getOne[memory.Time](s.bucket, baseName(stream))
		if errors.Is(err, ErrMissing) {
			return nil, errors.Join(errNoBase, err)
		}
		if err == nil && base != backup {
			if bases[i], err = getOne[*manifest](s.bucket, basePartsName(stream)); unusable(err) {
				bases[i], err = getOne[*manifest](s.bucket, backupPrefix(base)+manifestName)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return bases, nil
}

func (s *source) knowsBases() bool { return s.lostBase == nil }

// checkExtensions refuses a restore that would come to onlyShortening, until the operator agrees by an object of any content.
func (s *source) checkExtensions(plan *wire.RestorePlan) error {
	// Below that floor no extension has a note, and for errNoBase checkBases has asked.
	if s.knowsBases() || plan.Fences.Store < memory.WholeVersion || errors.Is(s.lostBase, errNoBase) {
		return nil
	}
	word := streamPrefix(s.last.stream) + "without-extensions"
	names, err := s.bucket.List(streamPrefix(s.last.stream))
	if err != nil || slices.Contains(names, word) {
		return err
	}
	return fmt.Errorf("%w, so nothing shows with which deadlines an earlier restore began. A restore of backup %s would ignore each extension that followed a shortening, "+
		"and may leave out live memories. Repair that object, restore a backup that the restored cluster took, or accept this: create an empty file %s at the target",
		s.lostBase, plan.Backup, word)
}

// baseOf returns the backup that a successor was restored from. It must be known.
func (s *source) baseOf(successor int) *manifest { return cmp.Or(s.bases[successor], &s.manifest) }

// startOf returns the logged time up to which a successor began with all writes of a range, or zero if that is unknown.
func (s *source) startOf(successor int, places wire.Range) memory.Time {
	start := Latest
	for _, reach := range s.starts[successor] {
		if reach.Range.Overlaps(places) {
			start = min(start, reach.Until)
		}
	}
	switch {
	case start != Latest:
		return start
	case !s.knowsBases():
		return 0
	}
	for _, part := range s.baseOf(successor).Parts {
		if part.Range.Overlaps(places) {
			start = min(start, part.Time)
		}
	}
	return start
}

// markBases adds a note to those of an owner for each base that is later than the time that this
// restore has reached, after the last note that the base reflects.
func (s *source) markBases(place memory.Hash, reached memory.Time, notes []Note) []Note {
	for i := 0; i < len(s.bases) && len(notes) > 0; i++ {
		if start := s.startOf(i, wire.Range{First: place.Point(), Last: place.Point()}); start > reached {
			mark := Note{Time: start, restores: slices.Index(s.successors, s.baseOf(i).Stream) + 1, baseOf: int16(i + 1)}
			mark.bringUnder(slices.Concat([]*journals{s.own}, s.later)[mark.restores].ceiling)
			next := sort.Search(len(notes), func(n int) bool {
				return cmp.Or(cmp.Compare(notes[n].Time, mark.Time), cmp.Compare(notes[n].excess, mark.excess)) > 0
			})
			notes = slices.Insert(slices.Clip(notes), next, mark)
		}
	}
	return notes
}

// A spanAtBase is a span as the base of a restore holds it.
type spanAtBase struct {
	restore      int
	ends, thread ending
	ties         []tie
	gained       []int
}

func (s *span) passBase(restore int) {
	s.bases = append(s.bases, spanAtBase{restore, s.ending(), s.thread.ending(), slices.Clone(s.ties), slices.Clone(s.gained)})
}

// restart returns the span with which a restored cluster began. Its record ended no later than in the base.
// It is in any thread that it may have had there, until a note of that restore has parted them.
func (h *history) restart(s span, record *barrier.Carried, restore int) span {
	at := slices.IndexFunc(s.bases, func(b spanAtBase) bool { return b.restore == restore })
	if at < 0 { // the base has the record as the backup does
		next := h.spanOf(record)
		next.bases = s.bases
		return next
	}
	base := s.bases[at]
	s.own, s.thread.ends = s.own.orSooner(base.ends), s.thread.ends.orSooner(base.thread)
	s.give(record)

	next := h.spanOf(record)
	next.bases, next.gained, next.ties = s.bases, base.gained, nil
	for _, t := range base.ties {
		next.ties = append(next.ties, tie{lifetime: t.lifetime})
	}
	for _, number := range base.gained { // the base's row has gone with any erase of these since
		note := &h.notes[len(h.notes)+number]
		next.sources = next.sources.orEarlier(erasure{note.ending(), number + int(note.toErase)})
		for heir := note.restores + 1; heir <= restore; heir++ {
			next.sources = next.sources.orEarlier(h.firstErases[heir].of(note))
		}
	}
	next.give(record)
	return next
}

// onlyShortening is for a backup whose cluster has been restored from an unknown one. That gave each record
// at most its deadline there, so it may have expired in spite of a note that extends it.
func onlyShortening(notes []Note) {
	for i := range notes {
		notes[i].Until, notes[i].Anew = 0, false
	}
}
