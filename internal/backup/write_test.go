package backup_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAFailedPartTakesUnfinishedEarlierOnesWithIt(t *testing.T) {
	b, failed, finished := membucket.Bucket{}, wire.Part{Shard: 1, Time: 20}, wire.Part{Shard: 2, Time: 5}
	stays := map[wire.Part]bool{
		{Shard: 1, Time: 10}: false, failed: false, {Shard: 1, Time: 30}: true,
		finished: true, {Shard: 2, Time: 9}: false, {Shard: 2, Time: 10}: true, {Shard: 3, Time: 1}: true,
	}
	for part := range stays {
		b[backup.FirstChunkOf(part)] = []byte("rows")
	}
	if err := backup.PutEmptyPart(b, finished); err != nil {
		t.Fatal(err)
	}
	err := (&backup.Writer{Part: failed}).Discard(b)
	for part, want := range stays {
		if _, there := b[backup.FirstChunkOf(part)]; there != want || err != nil {
			t.Errorf("shard %d's part of %d is there: %v, %v", part.Shard, part.Time, there, err)
		}
	}
}
