package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// A manifest makes a backup complete.
type manifest struct {
	Stream uint64        `json:"stream"`
	Target wire.Target   `json:"target"`
	Places memory.Hasher `json:"places"`
	Parts  []wire.Part   `json:"parts"` // by range
}

// List returns the backups at a target, oldest first. One whose manifest is
// missing or damaged is not complete, nor is one that is about to be deleted, or that a
// restore has passed over.
func List(b Bucket) (backups []wire.Backup, _ error) {
	l, err := readLineage(b)
	if err != nil && !unusable(err) {
		return nil, err
	}
	deleted, err := markedUpTo(b, l, deletedName)
	if err != nil {
		return nil, err
	}
	abandoned, err := markedUpTo(b, l, abandonedName)
	if err != nil {
		return nil, err
	}
	restorable, err := restorableUpTo(b, l)
	if err != nil && !unusable(err) {
		return nil, err
	}
	times, err := backupTimes(b)
	for _, backup := range times {
		m, err := getOne[manifest](b, backupPrefix(backup)+manifestName)
		if err == nil && backup <= abandoned[m.Stream] {
			err = checkSealed(b, backup)
		}
		if err != nil && !unusable(err) {
			return nil, err
		}
		backups = append(backups, wire.BackupOf(backup, m.Parts))
		limit, limited := restorable[m.Stream]
		backups[len(backups)-1].Complete = err == nil && backup > deleted[m.Stream] && (!limited || backup <= limit)
	}
	return backups, err
}

// A restored cluster notes a deadline only if it is earlier than that of a row which it
// has. It lacks the rows of any backup newer than its base, so its evidence cannot
// speak for those.

func baseName(stream uint64) string { return streamPrefix(stream) + "base" }

// recordBase goes with every pulse, since store versions 2 and 3 restored without it.
func recordBase(b Bucket, stream uint64, base memory.Time) error {
	if base == 0 {
		return nil
	}
	if _, err := getOne[memory.Time](b, baseName(stream)); !unusable(err) {
		return err
	}
	return putJSON(b, baseName(stream), base)
}

// restorableUpTo returns, for each stream with successors, the oldest of their bases.
func restorableUpTo(b Bucket, l lineage) (map[uint64]memory.Time, error) {
	limits, oldest := map[uint64]memory.Time{}, memory.LastTime
	for i := len(l.Streams) - 1; i > 0; i-- {
		base, err := getOrZero[memory.Time](b, baseName(l.Streams[i]))
		if err != nil {
			return nil, err
		}
		oldest = min(oldest, cmp.Or(base, oldest))
		limits[l.Streams[i-1]] = oldest
	}
	return limits, nil
}

var errNoBase = errors.New("store version 2 or 3 has restored a cluster from this target, and did not record from which backup")

// checkBases refuses a backup that a restore without a recorded base may have passed over.
// Only the operator can know that it has not, and says so by an object of any content.
func (s *source) checkBases(backup memory.Time) error {
	for _, stream := range s.successors {
		names, err := s.bucket.List(streamPrefix(stream))
		if err != nil {
			return err
		}
		word := baseName(stream) + "-from-" + backup.UTC().Format(timeLayout)
		if !slices.Contains(names, baseName(stream)) && !slices.Contains(names, word) {
			return fmt.Errorf("%w. If that was older than backup %s, "+
				"records that have expired there would come back. In any case a record that was shortened and extended again may be left out. "+
				"Restore one that the restored cluster took or, if it was restored from this one or a later one, "+
				"create an empty file %s at the target", errNoBase, backup, word)
		}
	}
	return nil
}

// A source is a backup that is being read.
type source struct {
	bucket Bucket
	manifest
	own, last  *journals      // of the backup's stream, and of the target's last
	successors []uint64       // the streams of the clusters that were restored from this one
	later      []*journals    // theirs
	laterNotes sheaf          // as far as they fit, since every part needs them
	bases      []*manifest    // see readBases
	lostBase   error          // why it has none of them
	starts     [][]wire.Reach // of each successor, where its restore went beyond its base
	began      []memory.Time  // of each successor, its first note

	escortKeys escortKeys
	lastRun    struct { // that has been read for an escort
		name  string
		notes []Note
	}
}

// openSource takes the stream of the restore that has claimed the target, or zero.
func openSource(b Bucket, backup memory.Time, claim uint64, ceiling wire.Ceiling, maxNotes int) (s *source, err error) {
	s = &source{bucket: b, escortKeys: escortKeys{}, laterNotes: sheaf{wants: wire.Everywhere.Contains, limit: maxNotes}}
	if s.manifest, err = getOne[manifest](b, backupPrefix(backup)+manifestName); err != nil {
		return nil, err
	}
	l, err := readLineage(b)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrGap, err)
	}
	at := slices.Index(l.Streams, s.Stream)
	if at < 0 {
		return nil, fmt.Errorf("%w: %s is missing or another cluster's, so nothing shows who used the target after this backup", ErrGap, LineageName)
	}
	if claim != 0 && !slices.Contains(l.Claims, claim) {
		return nil, errClaimOver
	}
	restorable, err := restorableUpTo(b, l)
	if err != nil {
		return nil, err
	}
	if limit, limited := restorable[s.Stream]; limited && backup > limit {
		return nil, fmt.Errorf("a cluster was restored from the older backup %s, so nothing shows which records of backup %s have expired there; "+
			"restore that older one, or one that the restored cluster took", limit, backup)
	}
	s.successors = l.Streams[at+1:]
	if s.bases, err = s.readBases(backup); unusable(err) {
		s.lostBase = err
	} else if err != nil {
		return nil, err
	}
	successors := slices.Concat(s.successors, []uint64{claim})
	for i, stream := range l.Streams[at:] {
		if s.last, err = openJournals(b, stream, successors[i]); err != nil {
			return nil, err
		}
		if err := s.last.heedAdoptions(); err != nil {
			return nil, err
		}
		if s.last.ceiling.At == 0 {
			s.last.ceiling = ceiling
		}
		if i == 0 {
			s.own, s.last.arrivals = s.last, newArrivals(b, stream)
			continue
		}
		if s.knowsBases() {
			s.last.restores = i
		}
		var starts []wire.Reach
		began := memory.LastTime
		err := s.last.all(func(note Note) {
			began = min(began, note.Time)
			if s.laterNotes.add(note); note.Reach != nil {
				starts = append(starts, *note.Reach)
			}
		})
		if err != nil {
			return nil, err
		}
		s.later, s.starts, s.began = append(s.later, s.last), append(s.starts, starts), append(s.began, began)
	}
	return s, checkCover(s.Parts)
}

func checkCover(parts []wire.Part) error {
	var ranges []wire.Range
	for _, part := range parts {
		ranges = append(ranges, part.Range)
	}
	return floor.Cover(ranges)
}

func (s *source) index(part wire.Part) (index, error) {
	return getOne[index](s.bucket, partPrefix(part)+indexName)
}

// checkChunks goes by their names alone.
func (s *source) checkChunks(part wire.Part, idx index) error {
	names, err := s.bucket.List(partPrefix(part))
	for i := 0; i < len(idx.Chunks) && err == nil; i++ {
		if _, found := slices.BinarySearch(names, chunkName(part, i)); !found {
			err = fmt.Errorf("%s %w", chunkName(part, i), ErrMissing)
		}
	}
	return err
}

// gather fills a sheaf from the notes that have followed a part. One without a limit gets only those about whole shards.
func (s *source) gather(after Position, notes *sheaf) error {
	err := s.own.family(after, notes.addOwn)
	if kept := &s.laterNotes; kept.isWhole() || notes.limit == 0 {
		notes.general, notes.latest = append(notes.general, kept.general...), max(notes.latest, kept.latest)
		for _, note := range kept.owned {
			notes.add(note)
		}
	} else {
		for i := 0; i < len(s.later) && err == nil; i++ {
			err = s.later[i].all(notes.add)
		}
	}
	notes.sort()
	return err
}
