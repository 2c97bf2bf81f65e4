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
	ceiling wire.Ceiling
	// restores counts those between a backup and this stream. It is zero unless all were of that backup.
	restores int
	// adoptions is the number of the stream's last one, if the journals must show that they have gone on since.
	adoptions uint64
	arrivals  *arrivals // nil if the notes beyond a mark all count
}

// openJournals takes the stream that was or is being restored from this one, or zero.
func openJournals(b Bucket, stream, successor uint64) (j *journals, err error) {
	if j = (&journals{bucket: b, stream: stream, reached: cut{}}); successor != 0 {
		if j.cut, err = getOrZero[cut](b, cutName(successor)); err == nil {
			j.ceiling, err = getOrZero[wire.Ceiling](b, ceilingName(successor))
		}
	}
	return j, err
}

// heedAdoptions makes later reads refuse a journal that an adopted copy may have only in part. A cut shows that a restore has checked that.
func (j *journals) heedAdoptions() (err error) {
	if j.cut != nil {
		return nil
	}
	j.adoptions, err = getOrZero[uint64](j.bucket, adoptionsName(j.stream))
	if unusable(err) {
		return fmt.Errorf("%w: %w", ErrGap, err)
	}
	return err
}

// checkAdopted comes before the marks and runs are listed. Only a shard's own next shipment shows what
// a copy lacks of its journal, and a shard that is stopped makes none.
func (j *journals) checkAdopted(shard wire.GroupID) error {
	w := Watch{Journal: Journal{Stream: wire.Stream{ID: j.stream}, Last: Position{Shard: shard}}, Adoptions: j.adoptions}
	if w.Adoptions == 0 {
		return nil
	}
	end, err := w.tail(j.bucket)
	if err != nil || end.adopted {
		return err
	}
	return fmt.Errorf("%w: shard %d has sent nothing here since `lethe backup adopt`, so this copy may lack its erases. Bring that shard back if you can. "+
		"Otherwise copy the folder %s from the former target into this one, and only then create an empty file %s",
		ErrGap, shard, journalPrefix(j.stream, shard), w.flagName(adoptedFormat))
}

// One fetch takes so many runs at most, and stops at the run that brings so many notes.
const firstFetchedRuns, fetchedRuns, fetchedNotes = 32, 256, 8192

// nextFetch returns how many runs like these fit in memory, since their names do not show the size of their escorts.
func nextFetch(contents [][]Note) (runs int) {
	bytes := 1
	for _, content := range contents {
		for i := range content {
			if e := content[i].Escort; e != nil {
				bytes += len(e.Sealed)
			}
		}
	}
	return min(max(escortBytes*len(contents)/bytes, 1), fetchedRuns)
}

// family visits the notes after a position, and those of every shard that has
// been split off since.
func (j *journals) family(after Position, visit func(Note)) error {
	var children []wire.GroupID
	err := j.notes(after, func(note Note) {
		if visit(note); note.Era != nil && note.Era.Child != 0 {
			children = append(children, note.Era.Child)
		}
	})
	for i := 0; i < len(children) && err == nil; i++ {
		err = j.family(Position{Shard: children[i]}, visit)
	}
	return err
}

// notes visits one shard's notes after a position, if none is missing.
func (j *journals) notes(after Position, visit func(Note)) error {
	return j.notesBeyond(after, after.Note, visit)
}

// notesBeyond is notes, but visits only those after a number.
func (j *journals) notesBeyond(after Position, beyond uint64, visit func(Note)) error {
	runs, mark, err := j.runsAfter(after)
	if err != nil {
		return err
	}
	void, err := listVoids(j.bucket, j.stream, after.Shard) // last, since a repair declares them before it ships
	if err != nil {
		return err
	}
	end, isCut := j.cut[after.Shard]
	have := after.Note
	var unmarked []numberedNote
	for most := firstFetchedRuns; len(runs) > 0; {
		var names []string
		for i := 0; i < min(len(runs), most) && runs[i].first <= have+fetchedNotes; i++ {
			names = append(names, runs[i].name)
		}
		contents, err := getJSON[[]Note](j.bucket, names...)
		if unusable(err) {
			return fmt.Errorf("%w: %w", ErrGap, err)
		} else if err != nil {
			return err
		}
		most = nextFetch(contents)
		for i, content := range contents {
			fresh := runs[i].last - have
			if uint64(len(content)) < fresh {
				return fmt.Errorf("%w: %s %w", ErrGap, names[i], ErrDamaged)
			}
			for _, note := range content[len(content)-int(fresh):] {
				note.bringUnder(j.ceiling)
				if note.restores = j.restores; note.Escort != nil {
					note.Escort.run = names[i]
				}
				switch have++; {
				case isCut && have > end, have <= beyond, void.has(have):
				case !isCut && have > mark && j.arrivals != nil:
					unmarked = append(unmarked, numberedNote{note, have})
				default:
					visit(note)
				}
			}
		}
		runs = runs[len(names):]
	}
	kept, err := j.arrivals.count(unmarked)
	for _, note := range unmarked[:kept] {
		visit(note.Note)
	}
	if kept < len(unmarked) {
		have = unmarked[kept].number - 1
	}
	j.reached[after.Shard] = have
	return err
}

// runsAfter returns runs that hold all of a shard's notes after a position. Each adds some.
// It also returns the last note that is marked or final.
func (j *journals) runsAfter(after Position) (needed []run, mark uint64, _ error) {
	if err := j.checkAdopted(after.Shard); err != nil {
		return nil, 0, err
	}
	b, stream := j.bucket, j.stream
	// Marks come first, so that they promise no run that was written meanwhile.
	marks, err := listMarks(b, stream, after.Shard)
	if err != nil {
		return nil, 0, err
	}
	runs, err := listRuns(b, stream, after.Shard)
	if err != nil {
		return nil, 0, err
	}
	prefix := journalPrefix(stream, after.Shard)
	if !reaches(marks, after.Note) {
		return nil, 0, fmt.Errorf("%w: %s lacks the mark of where shard %d's journal ends", ErrGap, prefix, after.Shard)
	}
	missing := func(first, last uint64) error {
		which := fmt.Sprintf("notes %d to %d", first, last)
		if first == last {
			which = fmt.Sprint("note ", first)
		}
		return fmt.Errorf("%w: %s lacks %s of shard %d's journal", ErrGap, prefix, which, after.Shard)
	}

	mark = marks[len(marks)-1].last
	end, isCut := j.cut[after.Shard]
	if !isCut {
		end = mark
		if runs, err = j.settled(after.Shard, runs, end); err == nil {
			mark, err = lastFinal(b, runs, mark)
		}
		if err != nil {
			return nil, 0, err
		}
	}

	// Runs overlap where a new leader has sent notes again.
	have := after.Note
	for _, r := range runs {
		if isCut && have >= end {
			break
		}
		if r.first > have+1 {
			return nil, 0, missing(have+1, r.first-1)
		}
		if r.last > have {
			needed, have = append(needed, r), r.last
		}
	}
	if have < end {
		return nil, 0, missing(have+1, end)
	}
	return needed, mark, nil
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

// all visits every note of a cluster that began with a restore.
func (j *journals) all(visit func(Note)) error {
	shards, err := j.shards()
	if err != nil {
		return err
	}

	// A shard's id is higher than its parent's, so it has been read by its turn.
	var ranges []wire.Range
	read := map[wire.GroupID]bool{}
	for _, shard := range shards {
		if read[shard] {
			continue
		}
		err := j.family(Position{Shard: shard}, func(note Note) {
			if visit(note); note.Era != nil {
				ranges, read[note.Era.Child] = append(ranges, note.Era.Range), true
			}
		})
		if err != nil {
			return err
		}
	}
	if err := floor.Cover(ranges); err != nil {
		return fmt.Errorf("%w: in %s, %w", ErrGap, streamPrefix(j.stream), err)
	}
	return nil
}
