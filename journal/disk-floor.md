# A full node refuses for itself, and leaders count what an entry stores

## The problem

Only leaders guarded the disks. They went by an entry's own size, by a list of kinds of request, and by a guess at which full node they could not do without.
Testers stopped nodes through each of the three: [equal disks](bugs/a-full-node-stops-beside-equal-peers.md), [derived puts](bugs/derived-puts-fill-empty-disks.md),
and [writes that are no puts](bugs/writes-that-free-nothing-fill-full-disks.md). The fix could change no stored or sent form.

## The rule

1. Below half of what it keeps back, a node sits out of each shard that has a majority of roomier replicas (`node/floor.go`). To its peers it is a slow follower.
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
