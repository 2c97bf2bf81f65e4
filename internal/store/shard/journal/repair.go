package journal

import (
	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Skip takes a survivor's journal past the numbers that the lost replicas have used, or still may.
func (j *Journal) Skip(b kv.Batch, missed *backup.Missed, now memory.Time) {
	j.Arrived(b, missed.End)
	if missed.End > j.Last.Note {
		j.Last.Note, j.Shipped = missed.End, missed.End
	}
	for j.Last.Note < missed.Void {
		j.Append(b, backup.Note{Time: now})
	}
}

// Correct notes that a record ends sooner than the journal has said. No answer shows that before the target has it.
func (j *Journal) Correct(b kv.Batch, note backup.Note) {
	j.Append(b, note)
	j.Shortened = j.Last.Note
}
