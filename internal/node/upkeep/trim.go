package upkeep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// Applied entries are kept only for a replica that may lack them. A log is short, unless a voter
// lags or has lately fallen silent. It then grows for as long as it is about as cheap as a snapshot.
const (
	// While all members keep up, an entry is kept for once to twice this long.
	keepEntriesFor = 20 * time.Second
	// A trim is a write, so it waits for this part of the most entries that a log keeps.
	leastTrimPart = 100

	shortLogEntries = 20_000
	shortLogBytes   = 32 << 20
	// Entries take more room than the rows that they leave, and a split halves a shard but not its log.
	longLogPerShardByte = 2
)

// All of a node's long logs have one bound.
const (
	// In bytes it fills about half of the files that the commit log may keep.
	leastLongLogsBytes, mostLongLogsBytes = 128 << 20, 512 << 20
	// SparePerLongLog is how many times as much the disk must be able to spare.
	SparePerLongLog = 4
	// In entries it lets their indexes take a tenth of the memory that the caches have.
	cachePerLongLogEntry = 512
)

type trimming struct {
	// How far the group had applied at some time.
	markIndex uint64
	markAt    time.Duration

	// While the log is long:
	shardBytes uint64 // the most that it has measured, or zero
	measureAt  time.Duration
}

func (k *Keeper) shortLog() raftlog.Length {
	return raftlog.Length{Entries: cmp.Or(k.cfg.LogEntries, shortLogEntries), Bytes: shortLogBytes}
}

func (k *Keeper) leastTrim() uint64 { return uint64(k.shortLog().Entries / leastTrimPart) }

func (r *Replica) logLength() (length raftlog.Length) {
	length.Entries, length.Bytes = r.group.Replica().Log().Size(0, min(r.group.Replica().Log().Applied(), r.group.TrimLimit()))
	return length
}

func (r *Replica) trim(now time.Duration) error {
	log, short, t := r.group.Replica().Log(), r.keeper.shortLog(), &r.trimming
	if old := t.markIndex; now-t.markAt >= keepEntriesFor {
		t.markIndex, t.markAt = log.Applied(), now
		if old > log.Base()+r.keeper.leastTrim() && r.mayTrim(old) && r.allHave(old, now) {
			return log.TrimThrough(old)
		}
	}
	if !r.logLength().Exceeds(short) {
		t.shardBytes = 0
		return nil
	}
	if r.shard == nil || r.keeper.cfg.LogEntries != 0 || r.outgrewItsShard(now) {
		return log.Trim(short, r.group.TrimLimit())
	}
	return log.Trim(short, min(r.group.TrimLimit(), r.spareThrough(now)))
}

// outgrewItsShard also has the shard measured, which may take a read of the disk.
func (r *Replica) outgrewItsShard(now time.Duration) bool {
	k, t := r.keeper, &r.trimming
	if now >= t.measureAt {
		t.measureAt = math.MaxInt64
		places := r.shard.State().Range()
		k.cfg.Loop.Go(func() {
			bytes := k.cfg.Store.Size(places)
			k.cfg.Loop.Post(func(now time.Duration) { t.shardBytes, t.measureAt = max(t.shardBytes, bytes, 1), now+MeasureEvery })
		})
	}
	return t.shardBytes != 0 && uint64(r.logLength().Bytes) > max(longLogPerShardByte*t.shardBytes, shortLogBytes)
}

// spareThrough returns the last entry that no voter is waiting for. Only the leader knows. A follower
// may come to lead, and so keeps all that it has while some voter is in doubt.
func (r *Replica) spareThrough(now time.Duration) uint64 {
	k, base, spare := r.keeper, r.group.Replica().Log().Base(), uint64(math.MaxUint64)
	for _, id := range r.group.Replica().Voters {
		if id == k.cfg.ID || k.node.Lost(id) || now-max(k.node.Peer(id, now).HeardAt, k.startedAt) > k.cfg.ReplaceAfter {
			continue
		}
		switch has, _, leads := r.group.Replica().Follower(id); {
		case leads && has >= base:
			spare = min(spare, has)
		case leads && has > 0: // it needs a snapshot already
		case leads || k.node.Peer(id, now).MayLag:
			return base
		}
	}
	return spare
}

// boundLongLogs gives up the longest one if they are too much. Only its laggards then need a snapshot.
func (k *Keeper) boundLongLogs() {
	bound := raftlog.Length{
		Entries: int(k.cfg.CacheBytes / cachePerLongLogEntry),
		Bytes:   int(min(uint64(min(max(k.cfg.CacheBytes, leastLongLogsBytes), mostLongLogsBytes)), k.node.Space().Spare/SparePerLongLog)),
	}
	var all raftlog.Length
	var longest *Replica
	for _, r := range k.awake {
		if length := r.logLength(); length.Exceeds(k.shortLog()) {
			all.Entries, all.Bytes = all.Entries+length.Entries, all.Bytes+length.Bytes
			if longest == nil || length.Bytes > longest.logLength().Bytes {
				longest = r
			}
		}
	}
	if all.Exceeds(bound) {
		k.node.Stop(longest.group.Replica().Log().Trim(k.shortLog(), longest.group.TrimLimit()))
	}
}

// allHave reports whether every member has an entry that was applied a while ago. Only the
// leader knows. A follower goes by what it hears; if it errs and then leads, that costs a snapshot.
func (r *Replica) allHave(index uint64, now time.Duration) bool {
	raft := r.group.Replica()
	if raft.Leading() {
		silent := func(id wire.NodeID) bool { return r.keeper.node.Peer(id, now).Silent }
		return raft.Ready() && !slices.ContainsFunc(raft.Peers(), silent) && index+raft.Lag() <= raft.Log().Applied()
	}
	return raft.KeepsUp(now) && !slices.ContainsFunc(raft.Peers(), func(id wire.NodeID) bool { return r.keeper.node.Peer(id, now).MayLag })
}

func (r *Replica) mayTrim(through uint64) bool { return through <= r.group.TrimLimit() }
