package backup

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var ErrDeleted = errDeleted

func ManifestOf(backup memory.Time) string { return backupPrefix(backup) + manifestName }

func PutEmptyPart(b Bucket, part wire.Part) error {
	return putJSON(b, partPrefix(part)+indexName, index{})
}
