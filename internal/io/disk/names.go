package disk

import "regexp"

var (
	ownNames    = regexp.MustCompile(`^(commits-([0-9a-f]{16}|next)\.log|rows-[0-9a-f]{8}\.seg)$`)
	commonNames = regexp.MustCompile(`^(reserve|ingest-\d+|LOCK|(MANIFEST|OPTIONS)-\d+|\d{6,}\.(sst|blob|log)|marker\.[\w.-]+|temporary\.\d+\.dbtmp)$`)
)

// Recognize reports whether a store may have a file of that name, and whether only a store would.
// Pebble's own files are like those of any other program that uses it.
func Recognize(name string) (possible, certain bool) {
	certain = ownNames.MatchString(name)
	return certain || commonNames.MatchString(name), certain
}
