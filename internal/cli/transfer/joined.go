package transfer

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrJoined means that an input has two exports from below store floor 5. They would count as one series.
var ErrJoined = errors.New("a second export has begun, and its names may differ from the first's; import each export by itself")

// A sample remembers the first lines of an old file. One export shows each write under one name, and reads
// again only what is rewritten meanwhile. So a write that comes again otherwise proves a second export.
type sample struct {
	began time.Time
	seen  map[write]showing
}

// A write goes by its pedigree, which outlasts touches and an owner's rename, or else by its owner and revision.
type write struct {
	cluster, pedigree memory.Hash
	writtenAt         memory.Time
	owner             string
	revision          uint64
}

type showing struct {
	record     memory.Hash
	revision   uint64
	exportedAt time.Time
}

const (
	sampledLines = 1 << 14 // a second export begins with the same owners as the first
	clockError   = 2 * time.Second
)

// provesJoin reports whether the line cannot be of one export with those before it.
func (w *sample) provesJoin(line *api.Put) bool {
	origin := line.Origin
	if origin == nil || origin.Layout != (memory.Hash{}) {
		return false
	}
	key, now := write{owner: line.Owner, revision: origin.Revision}, showing{record: origin.Record, revision: origin.Revision}
	if p := origin.Pedigree; p != nil {
		key = write{pedigree: p.Record, writtenAt: p.WrittenAt}
	}
	if len(origin.Clusters) > 0 {
		name := memory.Name{Owner: line.Owner, Namespace: memory.NewNamespace(line.Namespace...), Key: line.Key}
		if key.cluster = origin.Clusters[0]; origin.Record != wire.RecordID(key.cluster.String(), name) {
			return false // its name was edited
		}
	}
	if line.ExportedAt != nil && line.UpdatedAt != nil {
		if w.began.IsZero() {
			w.began = *line.ExportedAt
		}
		if line.UpdatedAt.Add(clockError).Before(w.began) {
			now.exportedAt = line.ExportedAt.UTC()
		}
	}
	before, found := w.seen[key]
	if !found && len(w.seen) < sampledLines {
		w.seen[key] = now
	}
	return found && (before.record != now.record || before.revision == now.revision && before != now)
}
