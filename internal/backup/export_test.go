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
