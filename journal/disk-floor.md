# A full node refuses for itself, and leaders count what an entry stores

## The problem

Only leaders guarded the disks. They went by an entry's own size, by a list of kinds of request, and by a guess at which full node they could not do without.
Testers stopped nodes through each of the three: [equal disks](bugs/a-full-node-stops-beside-equal-peers.md), [derived puts](bugs/derived-puts-fill-empty-disks.md),
and [writes that are no puts](bugs/writes-that-free-nothing-fill-full-disks.md). The fix could change no stored or sent form.

## The rule

1. Below half of what it keeps back, a node sits out of each shard that has a majority of roomier replicas (`node/space/reserve.go`). To its peers it is a slow follower.
2. A node that cannot sit out says that it is needed, once a quarter of what it keeps back is gone. Leaders then log only what frees room, or is paid from a loan.
3. A put counts as the most that it may store until it has applied, and then as what it did store.
   Touches and renewals count their rows' ancestors, which the leader reads once a replica has under 1 GiB to spare.
4. The room that a lowered floor opens is [counted out](bugs/a-lowered-floor-lets-a-backlog-fill-the-disk.md), a quarter of it for each purge, since no measurement shows what entries will take later.

Puts still wait 45 s for the last of replicas that have filled together, but the leader now keeps that time, so it covers a third replica that fills a moment later.
The wait was first deleted. On 32 cores a node then stopped in `TestErasesFreeDisksThatSmallValuesKeepFull`: its peers ended their purges 0.4 s before it, and their refill took it to its floor while its own purge needed all that it keeps back. The flag `Needed` keeps its form, and leaders of both builds heed it.
Replicas rank each other by the `Leeway` that they already report, which grows with the free space.

## Options that lost

Those without a figure were rejected by reasoning, and not run.

| Option | Why not |
|---|---|
| Refuse puts while any live replica is full | It is the simplest, but one small disk would stop all of its shards. |
| A longer shield, or no wait for followers before a purge | The node that stopped never had the shield. Each only moves the race. |
| One hard floor for all, needed or not | Tried. With three equal disks under it no entry committed, so no new leader served, and two existing tests of renewals failed. A needed node now declines only a backlog. |
| A floor that never moves | A node with live data would never reach the erases in its log, and one that had started on its reserve would take nothing. So a start or a purge lowers it. |
| A full follower takes all entries but puts | One put that was logged just before blocks its log for good, also where it is needed. |
| Every full replica counts as needed once two are full | A laggard would take its whole backlog whenever a peer dipped during a purge. By rank it goes no lower than that peer. |
| Hand over at once | Tried. Of three disks that filled together, the first to measure gave its shard away, which ended its backup. It now waits 500 ms for its peers' reports. |
| Evaluate a derived put at the leader, to learn its size | That doubles the work, and misses the entries that wait ahead of it. |
| Charge each derived put in full at the log's gate | Under load that gate shrinks to 256 KiB, or one such put for each sync. Only bulk batches are charged there. |
| Count each touch as a row with the longest ancestors | Ordinary touches on tight disks would get a fourteenth of their rate. |
| Pay for erases of missing keys from the loans | A loan is renewed after each tidying, and evidence is never garbage, so the disk would still fill. |
| Go by measurements alone | Tried. A backlog of touches at store floor 4 took a follower with 70 MB free down to 29 and 32. Counting three times what applying stores, it kept 43 to 47, though on busier cores. |

## Measured

On four shared cores, with other runs beside them. Each figure is the least free space of any node, and no node stopped.

| Case | Before | After |
|---|---|---|
| Equal disks of 1,200 MB, whose data expires under a flood | One node stopped | 97 to 224 MB in five runs |
| Derived puts on empty disks of 400 MB | Two nodes stopped | 110 to 167 MB in five runs |
| Erases of missing keys on full disks of 400 MB | Two or three stopped | 81 MB in one run |
| A purge beside a slow copy | The sender stopped | 346 MB in one run |

## What it costs

- While a node sits out, its shards have one replica fewer. One whose disk is too small for its live rows stays up and behind, so nothing replaces it by itself.
- With under 1 GiB to spare, a leader reads touched rows on its loop.
- Erases of missing records are refused on disks near their end.
- A batch of 100 derived puts counts as 12 MiB, and needs 50 MiB of spare room. One of 1,000 needs 256 MiB. A leader has about 320 single derived puts in its logs at most, and fewer under 4 GiB of spare room. The effect on speed was not measured.

## Left open

- `TestErasesFreeDisksThatSmallValuesKeepFull` passed three runs, but their least free space was 70, 44 and 32 MB, the last during the erases. What took that room is not known. A purge that begins at the floor has only half of what is kept back for it.
- The 45 s wait also holds for a node that has long been full, whenever its peers are full for a moment. A flood of large values did that to peers of 600 MB, which then refused puts with 460 MB free.
- A put that keeps imported ancestors of up to 1 MiB counts as 64 KiB in a batch, until it has applied.
- One batch of touches passes whenever the loan has any room, however much it rewrites.
- Touches and renewals can still take a needed node below its floor, by loan after loan.
- A replica whose shard is larger than the room for a snapshot stays behind until it has a larger disk.

## The rules in store version 7

A store must write before it can free anything. So a node keeps back room for two things:

- Its tails, its flushes and a compaction. With the default memory those take from 110 MB in an empty store to about 750 MB in a large one. They grow with Pebble's tables, of which a compaction counts an eighth.
- A quarter of its packed rows, by which segments can grow while a mass erase is written back.

What is free beyond that is **spare**, and `lethe_node_disk_spare_bytes` shows it. A node with none is **full**, as its log and `lethe status` (`disk_full`) say.

| What | While a node is full |
|---|---|
| Reads, erases of records that exist or have descendants, expiry, splits | Go on |
| Erases that find no record, and batches of checks alone | Store evidence or a result, and free nothing. They get `overloaded`, with the cause, once a needed node has used a quarter of what it keeps back. So does a batch with such an erase. |
| Touches, renewals, a rollback, and the review after a change of policies | Go on as fast as the node [frees their garbage](../docs/internals/disk.md#rewrites) |
| Puts, imports, and batches with a put | Get `overloaded` at once, with the cause, if the full node is needed. A repeat still gets its first result. |
| A restore | Waits, if the full node is needed |
| A re-key's move, and a conversion | Wait in each shard of which it has a replica. A commit goes on. |
| A move of a replica to it | Waits until the copy fits twice in what it can spare |
| A snapshot for a replica that it already has, or for a shard that needs its vote | Is taken if it fits in half of the free space, or in an eighth below the [floor](../docs/internals/disk.md#the-floor), as that was before any purge or start lowered it |
| [Purges](../docs/reference/purge.md#how-it-works) | Follow each other without waiting for their schedule, so the space of an erase or an expiry is free after a minute or so, plus the pass's work. That begins once under 64 MiB are spare. Beside an open snapshot, a pass compacts no further until the tables that it has replaced are gone. |

A full node is **needed** while one of its groups has no majority of nodes that are up and have room. All that waits goes on by itself once there is room.

### What a leader counts

Between two heartbeats a leader logs at most an eighth of what a replica can spare, so a large burst is refused somewhat earlier.
A put may store more than it carries, such as the ancestors that it inherits through `derived_from`, `keep_sources` or a guard.

| When | Such a put counts |
|---|---|
| Until it has applied | As the most that a put with long ancestors stores: 1.6 MiB, and in a batch 64 KiB for each after the fourth. Further ones wait while those in the logs come to an eighth of the spare room, or to 512 MiB. A batch that counts as over a quarter of that room gets `overloaded`, and must be sent in parts. If only the leader lacks the room, it hands the shard over instead. |
| Afterwards | As what it has stored |

### Its floor

Replicas that have filled together free their garbage at different moments, so puts wait up to 45 s for the last, counted from when a majority of disks was last full. They do not wait for one that has stayed full while they went on for as long. Otherwise one full node beside a well majority holds up no put. It protects its own disk instead: its **floor** is half of what it keeps back.
Below that it takes and applies no entries of the shards that can do without it, hands over those that it leads, and says so in its log. It still votes, writes back and purges, and catches up once it has room.
If several replicas are full, only the fullest does this, and none does while it would leave the shard to a node that is behind. A node that is needed goes on, also in the parent of a shard whose split it has missed, but takes no backlog below a quarter of its floor.

The erases that would free the disk may lie further on in those logs. So a purge that leaves the node full lowers the floor to half of what is then free, though not under a quarter of what it keeps back.
A start lowers it likewise, without that limit. Entries go on taking room long after they arrive, so until the next purge they get only a quarter of the room that this opens.
Each counts when it is appended, and again when it is applied. A node that stays at its floor needs a larger disk. Until it has one, its shards run on one replica fewer, and receipts wait for it.

### The reserve

Another program can still fill the disk to the end, and the node then stops. Each start deletes the
reserve, and then removes the garbage that it finds. It takes a new reserve once twice that room is free. If live data has filled the disk, the node needs a larger one.
The reserve needs a file system on which `fallocate` sets blocks aside, such as ext4 or XFS.

A compaction frees nothing until it has written all its output. So with little free space, under about 700 MB at the default memory, each table keeps to a sixteenth of the owners' places,
and ends where any table of 4 MiB begins. A compaction then fits in the reserve.

### Rewrites

A touch, a renewal, a rollback and a policy's review store rows again, and leave the old copies as garbage. A full node lends them an eighth of its free space.
With under 1 GiB to spare, a leader reads the rows of a touch or a renewal first, to count their ancestors too.
Once the loan is gone, the node writes its tails back, collects its segments and compacts its tables, and then lends anew.
Renewals may slowly take another eighth meanwhile, so that other rewrites do not make records expire.
After that only [small renewals](../docs/reference/limits.md#touches-and-renewals) pass, more slowly still, until an eighth is left.
A renewing read that finds nothing stores only its id, and passes at that slow rate once erases of missing records are refused.

| Who or what | Meanwhile |
|---|---|
| Touches and renewals | A leader that is that node, or needs it, takes only those renewals. Touches [wait for a while](../docs/reference/limits.md#touches-and-renewals). |
| A rollback, and a review | Wait in each shard of which it has a replica. Sweeps wait with a review. |
| An open snapshot | Keeps that garbage. So after 2 s without room, the node cancels its reads that have run for as long, with `unavailable`, and its backup once the chunk under way is written. That part starts again when there is room. `lethe backup status` says so, since on full disks no backup may finish. A replica that is being sent goes on. A full node collects no more segments while a snapshot keeps one that it has emptied. |
