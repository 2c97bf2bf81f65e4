package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Only what a log has committed goes to the target. So a target that has more than a store
// shows that a copy of that store has gone on.

// PulsedTick returns the lease time of the stream's last pulse, or zero.
func PulsedTick(b Bucket, stream uint64) (wire.Tick, error) {
	last, err := getOne[pulse](b, pulseName)
	if unusable(err) || err == nil && last.Stream != stream {
		return 0, nil
	}
	return last.Tick, err
}

// A Tip is the last note that the target has of a journal.
type Tip struct {
	note uint64
	time memory.Time // zero if it is not known
}

// Tip reads the note itself only if the journal does not know that it was shipped.
func (j *Journal) Tip(b Bucket) (tip Tip, _ error) {
	marks, err := listMarks(b, j.Stream.ID, j.Last.Shard)
	if err != nil || !reaches(marks, j.Shipped+1) {
		return tip, err
	}
	tip.note = marks[len(marks)-1].last
	runs, err := listRuns(b, j.Stream.ID, j.Last.Shard)
	if i := slices.IndexFunc(runs, func(r run) bool { return r.last == tip.note }); i >= 0 {
		var notes []Note
		if notes, err = getOne[[]Note](b, runs[i].name); len(notes) > 0 {
			tip.time = notes[len(notes)-1].Time
		}
	}
	if unusable(err) {
		err = nil
	}
	return tip, err
}

// Lacks reports whether the tip is no note of this journal.
func (j *Journal) Lacks(r kv.Reader, tip Tip) (bool, error) {
	if tip.note <= j.Shipped || tip.note > j.Last.Note || tip.time == 0 {
		return tip.note > j.Last.Note, nil
	}
	own, err := j.Note(r, tip.note)
	return own.Time != tip.time, err
}
