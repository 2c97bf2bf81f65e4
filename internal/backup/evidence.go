package backup

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/lanternway/lethe/internal/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrGap refuses a restore that could bring back what was erased.
var ErrGap = errors.New("the evidence has a gap")

// readJournal returns the notes after a position, and those of every shard that
// has been split off since.
func readJournal(b Bucket, stream uint64, after Position) ([]Note, error) {
	notes, err := readNotes(b, stream, after)
	for _, note := range notes {
		if err == nil && note.Era != nil && note.Era.Child != 0 {
			var more []Note
			more, err = readJournal(b, stream, Position{Shard: note.Era.Child})
			notes = append(notes, more...)
		}
	}
	return notes, err
}

// readNotes returns one shard's notes after a position, if none is missing.
func readNotes(b Bucket, stream uint64, after Position) (notes []Note, _ error) {
	// Marks come first, so that they promise no run that was written meanwhile.
	marks, err := listMarks(b, stream, after.Shard)
	if err != nil {
		return nil, err
	}
	runs, err := listRuns(b, stream, after.Shard)
	if err != nil {
		return nil, err
	}
	prefix := journalPrefix(stream, after.Shard)
	if !reaches(marks, after.Note) {
		return nil, fmt.Errorf("%w: %s lacks the mark of where shard %d's journal ends", ErrGap, prefix, after.Shard)
	}
	missing := func(first, last uint64) error {
		which := fmt.Sprintf("notes %d to %d", first, last)
		if first == last {
			which = fmt.Sprint("note ", first)
		}
		return fmt.Errorf("%w: %s lacks %s of shard %d's journal", ErrGap, prefix, which, after.Shard)
	}

	// Runs overlap where a new leader has sent notes again.
	var names []string
	var wanted []uint64 // how many at the end of each are new
	have := after.Note
	for _, r := range runs {
		if r.first > have+1 {
			return nil, missing(have+1, r.first-1)
		}
		if r.last > have {
			names, wanted, have = append(names, r.name), append(wanted, r.last-have), r.last
		}
	}
	if end := marks[len(marks)-1].last; have < end {
		return nil, missing(have+1, end)
	}

	contents, err := getJSON[[]Note](b, names...)
	if unusable(err) {
		return nil, fmt.Errorf("%w: %w", ErrGap, err)
	}
	for i, content := range contents {
		if uint64(len(content)) < wanted[i] {
			return nil, fmt.Errorf("%w: %s %w", ErrGap, names[i], ErrDamaged)
		}
		notes = append(notes, content[len(content)-int(wanted[i]):]...)
	}
	return notes, err
}

// readStream returns all notes of a cluster that began with a restore.
func readStream(b Bucket, stream uint64) (notes []Note, _ error) {
	names, err := b.List(streamPrefix(stream))
	if err != nil {
		return nil, err
	}
	var shards []wire.GroupID
	for _, name := range names {
		if shard, err := strconv.ParseUint(path.Base(name), 10, 64); err == nil {
			shards = append(shards, wire.GroupID(shard))
		}
	}
	slices.Sort(shards)

	// A shard's id is higher than its parent's, so it has been read by its turn.
	var ranges []wire.Range
	read := map[wire.GroupID]bool{}
	for _, shard := range shards {
		if read[shard] {
			continue
		}
		family, err := readJournal(b, stream, Position{Shard: shard})
		if err != nil {
			return nil, err
		}
		for _, note := range family {
			if note.Era != nil {
				ranges, read[note.Era.Child] = append(ranges, note.Era.Range), true
			}
		}
		notes = append(notes, family...)
	}
	if err := floor.Cover(ranges); err != nil {
		return nil, fmt.Errorf("%w: in %s, %w", ErrGap, streamPrefix(stream), err)
	}
	return notes, nil
}

// A lineage is the streams that have used a target, oldest first. Each but the
// first is a cluster that was restored from the one before.
type lineage []uint64

func readLineage(b Bucket) (lineage, error) {
	streams, err := getOne[lineage](b, lineageName)
	if errors.Is(err, ErrMissing) {
		return nil, nil
	}
	return streams, err
}

func (l lineage) last() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1]
}

var errNotOurs = errors.New("the target is not this cluster's: it was emptied, another cluster was restored from it, " +
	"or it is a directory that the nodes do not share")

func checkOwner(b Bucket, stream uint64) error {
	streams, err := readLineage(b)
	if err == nil && streams.last() != stream {
		return errNotOurs
	}
	return err
}
