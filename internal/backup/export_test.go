package backup

import (
	"errors"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var ErrDeleted = errDeleted

func ManifestOf(backup memory.Time) string { return backupPrefix(backup) + manifestName }

func PutEmptyPart(b Bucket, part wire.Part) error {
	return putJSON(b, partPrefix(part)+indexName, index{})
}

// PutWantedPart is PutEmptyPart from store floor 6.
func PutWantedPart(b Bucket, part wire.Part) error {
	return errors.Join(putJSON(b, partPrefix(part)+wantedName, true), putJSON(b, partPrefix(part)+indexName, index{Wanted: true}))
}

func FirstChunkOf(part wire.Part) string { return chunkName(part, 0) }

// Claim is the first step of a restore.
func Claim(b Bucket, stream uint64) error {
	return update(b, LineageName, func(l *lineage) error { return l.claim(stream) })
}

// CreateIn adds an object to a backup.
func CreateIn(b Bucket, stream uint64, name string, object []byte) error {
	return fence{stream: stream, backup: 1}.create(b, name, object)
}

// ReadFamily reads the journals of a shard and its children, as a plan does.
func ReadFamily(b Bucket, stream uint64, shard wire.GroupID) error {
	j, err := openJournals(b, stream, 0)
	if err == nil {
		err = j.heedAdoptions()
	}
	if err != nil {
		return err
	}
	return j.family(Position{Shard: shard}, func(Note) {})
}

// LastFinal returns how far a journal counts without any mark.
func LastFinal(b Bucket, stream uint64, shard wire.GroupID) (uint64, error) {
	runs, err := listRuns(b, stream, shard)
	if err != nil {
		return 0, err
	}
	return lastFinal(b, runs, 0)
}

// CountUnmarked returns how many of some notes without a mark a restore takes.
func CountUnmarked(notes []Note, mark Watermark, reaches ...wire.Reach) (int, error) {
	a := arrivals{reaches, func() ([]Watermark, error) { return []Watermark{mark}, nil }}
	unmarked := make([]numberedNote, len(notes))
	for i, note := range notes {
		unmarked[i].Note = note
	}
	return a.count(unmarked)
}
