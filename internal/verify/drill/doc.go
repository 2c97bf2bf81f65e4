// Package drill runs Lethe's main job on real processes and judges the outcome.
//
// A drill starts a cluster and a fleet of reader/writer processes, and plays
// rounds on them: the story of a release, random releases under faults, or damage
// to a stopped cluster. Every call goes into a ledger, which package check judges
// when the round ends. Each round has owners of its own, so a long drill keeps
// only one round's calls in memory.
//
// # Faults
//
// Faults of the nodes mostly last 1 to 4 s and hit a leader, and the next waits until every replica has
// caught up. Network faults act in TCP relays between the nodes, so clients still reach every node. Each
// fault must be confirmed by its effect, or the drill fails. Those from join on excuse no failed call, except
// while a node joins again.
//
//   - kill, kill-all: SIGKILL to one node, or to all.
//   - power-loss: SIGKILL to one or all, and the sync counter is deleted.
//   - restart: A planned stop and start. No call may fail.
//   - pause-leader, pause-gateway, pause-worker: SIGSTOP; a worker's may outlast its lease.
//   - late-request: A second gateway is paused for 13 s with copies of a put waiting in it, while the retry
//     and an erase pass through the first.
//   - kill-gateway, kill-worker: SIGKILL; writes under way are recorded as unknown.
//   - partition: A node is cut off from all its peers, or from half.
//   - one-way: A node cannot hear, or cannot be heard.
//   - lag: A node hears everything up to 3 s late.
//   - loss: All links lose up to 30% of messages, repeat 10%, and reorder.
//   - skew: Each clock is 500 ms ahead or behind, until the round ends.
//   - wild-clock: One clock is off by 5 s to 10 years.
//   - old-disk: A node returns on an earlier copy of its store.
//   - empty-disk: A node returns with no store.
//   - corrupt-disk: Bits flip in a stopped node's tables and logs; it is then rebuilt.
//   - full-disk: The kernel refuses the node's writes (RLIMIT_FSIZE; Linux only).
//   - refused-command: declare-lost is tried on a node that answers, and again with all but one node killed.
//     No node may be barred.
//   - silent-node, lost-zone: A node is cut off, or a zone killed, until it is sidelined. Nodes join first,
//     up to five.
//   - death-and-reboot: Likewise a node is killed. Then another reboots.
//   - join: A node joins, up to two. After that the last joins again from an empty directory.
//   - drain: A node drains under the faults that follow, until the next drain or the round's end. With three
//     nodes, one joins first.
//   - flood: Each node gets 40 lease renewals with names of 1 MB, and a split is interrupted meanwhile.
//   - split: A shard splits at a random point.
//   - backup: A backup to a directory. From then on erases wait for their evidence.
//   - purge: A record is saved and erased, with --purge-within 8s. Once its receipt says purged, no file of
//     any node may hold it.
//   - repair: After all else, and not in an upgrade, a node misses moves, erases and shortened deadlines. Two
//     others of a shard are then lost for good, and it is repaired.
//
// Nodes keep logs of 100 entries, so that they use snapshots, and compare their state hashes every 10 s.
//
// # How a call is timed
//
// All of a drill's processes share one clock, which counts pauses. A reader takes the time at which it has a
// reply, and then checks that the reply is still valid; if it is not, it reads again. So each recorded end is
// an instant at which the data could be handed on, wherever the process was paused. A write is recorded
// before it is sent, so it stays in the history as unknown if its process dies.
package drill
