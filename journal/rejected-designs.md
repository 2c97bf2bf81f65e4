# Designs that store version 7 did not take

**All figures here are from trials made before this version,** on commit `390c69e1`, mostly in single runs on a busy virtual machine. They do not describe today's code, and gains under 5% are unsure.
The trials were throwaway patches, and are not in this repository. A **bound** switched some work off, so it shows the most that a real design could have gained.

## Speed

A server that stored nothing made only 1.8 to 2.1 times the turns of a tuned Valkey, and Lethe made about 1.0. No function of ours took 3% of a turn, so no single design could close that gap.

| Design | What the trial showed | Why it lost |
|---|---|---|
| Reading ahead. A turn's first list fetches its other reads, and the leader holds other callers' writes to that owner for 2 ms. | Turns per CPU-second in `fleet` changed by +15, +12, +19 and -7%. Ten round trips became 4 or 4.5. | A batch gains more, and only the Go client would gain at all. Linearizability would rest on a timer in every client. The benchmark did not even notice when that wait was removed. |
| Conditional reads, which send no rows that the caller already has | The bound was +17%, and +8% in `fleet`, if every list hit. | Few would hit among 2,000 stateless processes. Rows would stay in the callers' memory after a purge. |
| Replicas that only keep the log | With one such replica, the bound was +3% for turns and +26% for puts. With two it was +54% for puts, which is 0.71 of Valkey's. | Only two copies of the rows would be left, or one, and replicas could no longer compare their states. |
| A second HTTP server, without `net/http`, keys, admission or metrics | The bound was 13 to 19% of the servers' CPU, and 7 to 10% more without the session. A Python turn then cost 0.90 to 1.05 times PostgreSQL's, and once 1.36. | Keys, leases and admission would exist twice, only to draw level. |

## Size

**Leaving rows under their old names until after a re-key's commit.** Nothing would move while the re-key is open, so a rollback would have nothing to move back.
One node with 121 million rows re-keyed 4.8 million of them. The move of 154 s vanished, and the rollback fell from 164 s to 27 s, and from 17 GB read to 43 MB.
But the trial broke commits, and its erases missed the open re-key, so it showed the cost and not the safety. After a commit, rows would lie under retired names, where every erase, policy, import, snapshot and restore must still find them.
Instead, a re-key now [visits and rewrites only the namespaces that it names](shelves.md).

**Merging shards.** After a tenant's erase, 25 shards held 50 MB. But owners are placed by hash, so all shards shrink alike, and the only cost is that of idle replicas. Shards are now larger, and [idle ones sleep](sleeping-shards.md).

**Reading from followers.** On three nodes of one core each, a single owner served 69,000 reads a second before the caller ran out of CPU, while other owners' read p99 rose from 1.4 to 3.5 ms.
That is about 3 Gbit/s, so the link fills before the leader does. An erase would also have to wait for the replies of three nodes.

## Disasters

### The backup target as a Raft learner

The target would receive each group's snapshots and committed entries, and a restore would apply them as a follower does. A standby cluster could follow the same log, and a rewind could replay it into a live cluster.
The appeal was that a prefix of a log is a true state, so no row needs a proof. Installing snapshots took 1.9 µs a row on each replica, against 11 µs for a restore: an estimated 19 core-hours for 12 billion records, against 112.

Working through its failures showed that the promise about erases would rest on a billion entries a day reaching the target, instead of 200,000 erases.

- At the peak on 48 nodes, the logs cover an outage of 2 to 9 minutes. After that, erases would wait for 6 TB of snapshots.
- One damaged piece of the log would make its shards unrestorable from any older snapshot, since confirmed erases lie behind it.
- A refused put of an erased owner was logged whole, so the target would keep it past the receipt's date.
- A rewind could give an old value a new lifetime under a later policy. It could not cross a re-key, so it could not undo a bad release that had one.
- With the standby down, 20 s without the target would stop all reads.
- Old backups must still open, so the 2,500 lines that it promised to delete would stay, beside an estimated 4,000 new ones.

A cluster over three regions already is a standby, with three copies instead of six. In one run with 30 ms between zones, each zone lost power for 12 s.
None of 86,621 calls failed, no write or erase was lost, and the longest calls took 1.9, 1.8 and 4.2 s. So this version built a leader zone, [repair](repair.md) and [increments](increments.md).

### Five replicas

They would let a shard survive a dead node beside a rebooted one, which failed 17% of calls on six nodes until an operator stepped in. They cost two thirds more disk, and were not tried.
[Sidelining](sidelining.md) covers that case with three. It does not cover three replicas that lose power together, of which one never returns.

### An encryption key for each owner

Deleting the key would reach old backups at once, but only for the erase of a whole owner, and not for keys, namespaces, policies or expiry.
The 40 million keys, 1.3 GB, would have to survive a disaster and yet have no backups, which is the first problem again. A retention of two days gives nearly the same, with no code. This was not tried.

## The log

### Deciding each write once, on the leader

The leader would evaluate a write and log its changes, and replicas would only copy them. A fix to a rule would then need no store version. At the time, 221 conditions in 93 files chose a rule by an old floor.

The first trials looked good. Copying the changes of 68,886 logged entries gave equal states. A put took 7.8 to 9.1 µs to decide and 3.6 to 4.4 to copy, against 7.0 to 8.6 to apply, and its entry grew from 541 to 635 bytes.
But those trials gave each decision its final time in the log, which hid the new part. A second trial did not:

- **It produced a false receipt.** An erase was decided, a sweep and a purge passed, and then the erase applied with its earlier date. Its receipt said `purged` while the value was still stored. Much code assumes that a time tells what came before an entry.
- A touch logged the whole value, so 79 bytes became 657, or 8,257 for a value of 8 KB. A renewal of 20 rows grew from 192 bytes to 9,890.

A damaged leader's bytes would also be copied to every replica, with equal hashes. And the gain was small: of about 80 tests for floor 6, only 26 lay in code that writes alone use.
What was built is [one entry for a leader's refusal](logged-refusals.md), so that a new refusal needs no version.

### Converting old data once, at the upgrade

One package would convert old stores, and about 1,500 lines of old rules would go. Replicas cannot each convert alone: after stops under load, 11 to 16 of 39 were behind their group, and 2 to 4 writes were applied nowhere.
So the replica that had applied most would decide the rest of its log by the new rules, and the others would copy its state.

**On paper, that loses a confirmed write.** One replica has applied its whole log, to entry 10. The other two hold the confirmed entry 11, but were killed after applying 9. The first one wins, and entry 11 is gone.
The new rules also gave another outcome to 12 of 18,247 old writes, and to 422 of 3,289 imports. And if one shard converted while another could not, no binary would serve.
This version keeps the old rules for old logs, and [serves only at the last two floors](window-of-versions.md).

## What callers see

| Design | Why it lost |
|---|---|
| Legal holds | A hold that keeps dead memories readable breaks the promise that they stay gone. Extending deadlines by `touch` is no hold either, since one turn undid it. A dated export serves the purpose. |
| Reads that renew a lifetime by default | A read still renews only when asked, so a program that moves from such a store sets that option. |
| `close_for=0`, for an erase that leaves its owner open | Clearing an owner has a call of its own, which says what it does. |
