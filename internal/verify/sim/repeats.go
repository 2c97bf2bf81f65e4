package sim

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// repeats finds the entries that were logged after an owner's erase, whatever their
// stamps say: a new leader's clock may be behind. It is keyed by the stored entry.
type repeats map[string]entrySeen

// An entrySeen is what the disks of an entry's senders have shown.
type entrySeen struct {
	behindErase bool      // an erase lay before it in the log
	before      kv.Reader // the first sender's disk, if that had yet to apply it
}

// note looks at the entries that name an owner, on a disk that will not change.
func (r repeats) note(disk kv.Reader, owner []byte) {
	erasedIn := map[wire.GroupID]bool{}
	for key, value := range disk.Scan(layout.Logs()) {
		raw, e, req := &raftpb.Entry{}, &wire.Entry{}, &wire.Request{}
		if !layout.IsEntry(key) || !bytes.Contains(value, owner) || proto.Unmarshal(value, raw) != nil {
			continue
		}
		group := layout.EntryGroup(key)
		seen, known := r[string(value)]
		if !known && awaitsApply(disk, group, raw.GetIndex()) {
			seen.before = disk
		}
		seen.behindErase = seen.behindErase || erasedIn[group]
		r[string(value)] = seen
		if codec.Decode(raw.GetData(), e) == nil && codec.Decode(e.Body, req) == nil && req.Erases() {
			erasedIn[group] = true
		}
	}
}

func awaitsApply(disk kv.Reader, group wire.GroupID, index uint64) bool {
	var applied uint64
	err := codec.Decode(disk.Get(layout.LogApplied(group)), codec.Func(func(c *codec.Coder) { codec.Uint(c, &applied) }))
	return err == nil && applied < index
}

// cameAfter reports whether an entry followed the erase that left this evidence.
// After a snapshot, a split or a trim the erase is not in the log, but its evidence
// is on the disk.
func (r repeats) cameAfter(entry, evidence []byte) bool {
	seen := r[string(entry)]
	return seen.behindErase || seen.before != nil && seen.before.Get(evidence) != nil
}
