package backup

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"

	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrGap refuses a restore that could bring back what was erased.
var ErrGap = errors.New("the evidence has a gap")

// A cut is the last note that counts of each shard's journal. A restore makes one
// after its claim, so it covers all that was confirmed. Survivors may go on to ship
// notes, which the restored cluster has never seen, and whose epochs it uses again.
type cut map[wire.GroupID]uint64

func cutName(successor uint64) string { return streamPrefix(successor) + "cut" }

// journals reads the evidence of one stream.
type journals struct {
	bucket  Bucket
	stream  uint64
	cut     cut // nil if all notes count
	reached cut // by the reads so far
}

// openJournals takes the stream that was or is being restored from this one, or zero.
func openJournals(b Bucket, stream, successor uint64) (j *journals, err error) {
	if j = (&journals{bucket: b, stream: stream, reached: cut{}}); successor != 0 {
		j.cut, err = getOrZero[cut](b, cutName(successor))
	}
	return j, err
}

// family returns the notes after a position, and those of every shard that has
// been split off since.
func (j *journals) family(after Position) ([]Note, error) {
	notes, err := j.notes(after)
	for _, note := range notes {
		if err == nil && note.Era != nil && note.Era.Child != 0 {
			var more []Note
			more, err = j.family(Position{Shard: note.Era.Child})
			notes = append(notes, more...)
		}
	}
	return notes, err
}

// notes returns one shard's notes after a position, if none is missing.
func (j *journals) notes(after Position) (notes []Note, _ error) {
	b, stream := j.bucket, j.stream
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

	end, isCut := j.cut[after.Shard]
	if !isCut {
		end = marks[len(marks)-1].last
		if runs, err = j.settled(after.Shard, runs, end); err != nil {
			return nil, err
		}
	}

	// Runs overlap where a new leader has sent notes again.
	var names []string
	var wanted []uint64 // how many at the end of each are new
	have := after.Note
	for _, r := range runs {
		if isCut && have >= end {
			break
		}
		if r.first > have+1 {
			return nil, missing(have+1, r.first-1)
		}
		if r.last > have {
			names, wanted, have = append(names, r.name), append(wanted, r.last-have), r.last
		}
	}
	if have < end {
		return nil, missing(have+1, end)
	}

	contents, err := getJSON[[]Note](b, names...)
	if unusable(err) {
		return nil, fmt.Errorf("%w: %w", ErrGap, err)
	} else if err != nil {
		return nil, err
	}
	for i, content := range contents {
		if uint64(len(content)) < wanted[i] {
			return nil, fmt.Errorf("%w: %s %w", ErrGap, names[i], ErrDamaged)
		}
		notes = append(notes, content[len(content)-int(wanted[i]):]...)
	}
	if j.reached[after.Shard] = have; isCut {
		notes = notes[:max(end, after.Note)-after.Note]
	}
	return notes, nil
}

// settled lists again if runs go beyond the mark. A listing may miss a run that is written
// meanwhile and show a later one, but the next has every run up to that one.
func (j *journals) settled(shard wire.GroupID, runs []run, mark uint64) ([]run, error) {
	if len(runs) == 0 || runs[len(runs)-1].last <= mark {
		return runs, nil
	}
	again, err := listRuns(j.bucket, j.stream, shard)
	return slices.DeleteFunc(again, func(r run) bool { return r.first > runs[len(runs)-1].last }), err
}

// shards returns those that have a journal, in order.
func (j *journals) shards() (shards []wire.GroupID, _ error) {
	if j.cut != nil {
		return slices.Sorted(maps.Keys(j.cut)), nil
	}
	names, err := j.bucket.List(streamPrefix(j.stream))
	for _, name := range names {
		if shard, err := strconv.ParseUint(path.Base(name), 10, 64); err == nil {
			shards = append(shards, wire.GroupID(shard))
		}
	}
	slices.Sort(shards)
	return shards, err
}

// all returns every note of a cluster that began with a restore.
func (j *journals) all() (notes []Note, _ error) {
	shards, err := j.shards()
	if err != nil {
		return nil, err
	}

	// A shard's id is higher than its parent's, so it has been read by its turn.
	var ranges []wire.Range
	read := map[wire.GroupID]bool{}
	for _, shard := range shards {
		if read[shard] {
			continue
		}
		family, err := j.family(Position{Shard: shard})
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
		return nil, fmt.Errorf("%w: in %s, %w", ErrGap, streamPrefix(j.stream), err)
	}
	return notes, nil
}
