package node

import (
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
	// A peer that has answered no heartbeat for silentAfter may be falling behind.
	silentAfter = 2 * time.Second
	// One that is back takes a moment to find out that it has.
	lagShowsWithin = 3 * time.Second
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
	sparePerLongLog                       = 4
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

func (n *Node) shortLog() raftlog.Length {
	return raftlog.Length{Entries: n.cfg.LogEntries, Bytes: shortLogBytes}
}

func (g *group) logLength() (length raftlog.Length) {
	length.Entries, length.Bytes = g.replica.Log().Size(0, min(g.replica.Log().Applied(), g.trimLimit()))
	return length
}

func (g *group) trim(now time.Duration) error {
	log, short, t := g.replica.Log(), g.node.shortLog(), &g.trimming
	if old := t.markIndex; now-t.markAt >= keepEntriesFor {
		t.markIndex, t.markAt = log.Applied(), now
		if old > log.Base()+uint64(short.Entries/leastTrimPart) && g.mayTrim(old) && g.allHave(old, now) {
			return log.TrimThrough(old)
		}
	}
	if !g.logLength().Exceeds(short) {
		t.shardBytes = 0
		return nil
	}
	s, isShard := g.machine.(*shardGroup)
	if !isShard || !g.node.keepsLongLogs || s.outgrewItsShard(now) {
		return log.Trim(short, g.trimLimit())
	}
	return log.Trim(short, min(g.trimLimit(), g.spareThrough(now)))
}

// outgrewItsShard also has the shard measured, which may take a read of the disk.
func (s *shardGroup) outgrewItsShard(now time.Duration) bool {
	n, t := s.node, &s.trimming
	if now >= t.measureAt {
		t.measureAt = math.MaxInt64
		places := s.state.Range()
		n.host.Go(func() {
			bytes := n.store.Size(places)
			n.loop.Post(func(now time.Duration) { t.shardBytes, t.measureAt = max(t.shardBytes, bytes, 1), now+measureEvery })
		})
	}
	return t.shardBytes != 0 && uint64(s.logLength().Bytes) > max(longLogPerShardByte*t.shardBytes, shortLogBytes)
}

// spareThrough returns the last entry that no voter is waiting for. Only the leader knows. A follower
// may come to lead, and so keeps all that it has while some voter is in doubt.
func (g *group) spareThrough(now time.Duration) uint64 {
	n, base, spare := g.node, g.replica.Log().Base(), uint64(math.MaxUint64)
	for _, id := range g.replica.Voters {
		if id == n.cfg.ID || n.isLost(id) || now-max(n.peer(id).heardAt, n.startedAt) > n.cfg.ReplaceAfter {
			continue
		}
		switch has, _, leads := g.replica.Follower(id); {
		case leads && has >= base:
			spare = min(spare, has)
		case leads && has > 0: // it needs a snapshot already
		case leads || n.peer(id).health.mayLag(now):
			return base
		}
	}
	return spare
}

// boundLongLogs gives up the longest one if they are too much. Only its laggards then need a snapshot.
func (n *Node) boundLongLogs() {
	bound := raftlog.Length{
		Entries: int(n.cfg.CacheBytes / cachePerLongLogEntry),
		Bytes:   int(min(uint64(min(max(n.cfg.CacheBytes, leastLongLogsBytes), mostLongLogsBytes)), n.space.spare/sparePerLongLog)),
	}
	var all raftlog.Length
	var longest *group
	for _, g := range n.groups {
		if length := g.logLength(); length.Exceeds(n.shortLog()) {
			all.Entries, all.Bytes = all.Entries+length.Entries, all.Bytes+length.Bytes
			if longest == nil || length.Bytes > longest.logLength().Bytes {
				longest = g
			}
		}
	}
	if all.Exceeds(bound) {
		n.stop(longest.replica.Log().Trim(n.shortLog(), longest.trimLimit()))
	}
}

// allHave reports whether every member has an entry that was applied a while ago. Only the
// leader knows. A follower goes by what it hears; if it errs and then leads, that costs a snapshot.
func (g *group) allHave(index uint64, now time.Duration) bool {
	r := g.replica
	if r.Leading() {
		silent := func(id wire.NodeID) bool { return now-g.node.peer(id).heardAt > silentAfter }
		return r.Ready() && !slices.ContainsFunc(r.Peers(), silent) && index+r.Lag() <= r.Log().Applied()
	}
	return r.KeepsUp(now) && !slices.ContainsFunc(r.Peers(), func(id wire.NodeID) bool { return g.node.peer(id).health.mayLag(now) })
}
