package wire

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// The evidence of an owner's copies lies at that owner's place. If their source renames the
// owner and this cluster does not, later lines go to another place, perhaps in another
// shard. So each such line is first shown to the places of the former names.

// IsNotice reports whether the line is one of Notices.
func (l *Line) IsNotice() bool { return l.GoesTo != memory.Hash{} }

// Notices returns the lines to send before an owner's, for each former name that this
// cluster does not know to be theirs.
func Notices(placer memory.Hasher, owner, root string, known []string, lines []Op) map[string][]Op {
	notices, here := map[string][]Op{}, ClusterHash(placer)
	for i := range lines {
		line, name := lines[i].Line, memory.Name{Owner: owner, Namespace: lines[i].Namespace, Key: lines[i].Key}
		if len(line.FormerOwners) == 0 || len(line.Clusters) == 0 || line.Clusters[0] == here || line.Record != RecordID(line.Clusters[0].String(), name) {
			continue
		}
		notice := new(*line)
		notice.GoesTo, notice.FormerOwners = placer.Owner(root), nil
		for _, former := range line.FormerOwners {
			if former != owner && !slices.Contains(known, former) {
				notices[former] = append(notices[former], Op{Kind: Put, Key: "notice", Value: []byte("null"), Lifetime: memory.Lifetime{Deadline: memory.UntilErased}, Line: notice})
			}
		}
	}
	return notices
}
