# The simulator

**Problem.** The promises must hold when any process pauses at any step. Real processes reach such a
moment by luck and cannot repeat it.

## How to pause in the middle of a step

| Option | Verdict |
|---|---|
| Run each event to its end | Cannot stop a read between its leadership check and its snapshot, where the reply horizon is decided |
| Hooks in the node | The product would carry test code |
| Run each event in a pooled `iter.Pull` coroutine, and suspend it in `Host.Elapsed`, `Host.Go` and `Sync` | Chosen. The node holds no lock there, and operators and faults become straight-line code |

A session reads its clock under its lock, so clients are paused between polls and in `Request.Decode` instead.
A sync takes effect at its first or its last instant, at random: either alone hides one kind of bug.

A seed is about 40 simulated seconds and 1,250 calls, and costs 0.27 to 0.31 CPU-seconds. The profile is flat:
a quarter is applying entries, and an eighth is the in-memory store.

## What the first 3,000 seeds found

1. **A late admin call undid a later one** (5 seeds). The session sent `raise` to a silent node, then to another,
   which answered. The operator withdrew. Then the first copy arrived, raised again and fenced the running release.
   "Safe to repeat" is not "safe to reorder". Admin calls now carry an id and a not-after time, like writes.
   A sequence number for each session was rejected: a gateway's concurrent calls would supersede each other.
2. **A ranked scan mixed two snapshots** (about 1 seed in 30). The ranking came from the first and the epoch from the
   second, so a reply claimed to have seen an erase and missed a put before it. `if_epoch` would have accepted stale
   work. The reply is now the first snapshot as a whole.
3. **The median of two clocks is their mean** (5 seeds). With one node of three gone, a sound clock at +0.5 s and a wild
   one at +1.7 s agree, on a time that is 1.1 s off. The last agreement now breaks the tie. A node that starts with
   one peer in reach has none, and no rule can help it: clocks 1 s apart may be (-0.5, +0.5) or (+0.5, +1.5). That case is
   now stated as outside the fault model, and in clusters of three the simulator makes a slightly wild clock plainly
   wild before a node starts.
4. **A session spun for ever** when a lease was being renewed, doubted and idle at once.

Most other failures were false alarms of the checker, where a call overlapped a change of names. An operator who did
not poll left that overlap open for seconds, so a second one now watches.

## Histories alone miss overlapping leaders

Sixteen bugs were planted by hand, with 300 seeds for each. Eleven were caught, all by seed 26. Three survivors
were broken lease rules: a lease kept through a transfer, a promise forgotten in a restart, a vote despite a promise.
They open a window of under a second, and a client must both write and read one record inside it. So after each election
the simulator now reads from every former leader itself. Seeds 3, 216 and 26 catch the three.

Two still survive 300 seeds: a link that accepts an earlier incarnation's mail, and admin calls without ids (1 seed in 600).
Both have tests in their own packages.

**A record that expired 1.07 s early** (seed 18349 at `954c509`). A sample took the middle of its round trip, so a
lopsided trip put the agreed present up to 100 ms outside the range of the sound clocks. Widening the checker's window to
1.2 s would have hidden it. A sample now takes the point of its round trip that is nearest the last agreement,
so a spell of lopsided trips moves it little (`TestLopsidedRoundTripAddsLittleError`). That alone was worse than the middle:
the elapsed clock's drift went unchecked until it left the round trip, up to 190 ms. So a sample also leans toward the middle,
five times as fast as drift, since 1.25 times fell behind when samples were lost (`TestDriftDoesNotHideInSlowRoundTrips`), and the worst case is the middle's again.

## What it aims at in store version 7

- A fault may wait for a vote, a transfer, a snapshot, a split, a step of a move or an acknowledged write, and strike then.
- After the faults, one seed in eight floods a leader with one class of writes. A lone caller of each class must be served meanwhile, within 128 of the flood's answers.
- Nothing idle may hold a place in a node's gate. That is checked whenever the node has nothing under way, and at the end.
- A *siege* cuts one follower off, and tempts the other to break the promise that the leader's lease rests on.
- It cuts the power just after a write-back, or a step of a conversion. Its pages are so small that rows reach every tier, and it counts those.
- Just after a rollback, it erases the namespace that was withdrawn.
- It closes, clears and reopens owners under all their names, and restores a backup just after a closing or a reopening is confirmed.
- A cluster that began at store floor 5 has records whose thread is in doubt. They are mended through the faults, and their thread must refuse other writes until then.
- In a third of the seeds a renaming of owners meets a tenant's key, and must be refused without `--hand-to`.
- Some readers hand each reply on in the last millisecond of its validity.
- In most seeds shards split next to their owners, or as they grow. A split excuses no failed call.
- In half of the seeds nodes join, drain and are removed, and a silent one is replaced within 3 s. That excuses no
  failed call either. At the end each node must hold what the map says, and one that holds nothing no key.
- A dead node must be replaced. It is declared lost only if returning voters' wait for it leaves no majority or no spare node, or the store floor is to rise.
- Erased records are searched for on each disk that a receipt confirms. A purge waits for open snapshots, and unless a
  node is lost or removed, every receipt must end as purged.
- Operators give commands that must be refused, such as a second loss that would end a majority or a rename of a stranger to a retired name, and those must leave no trace.
  Receipts are altered in place, epoch, time or scope, and none may then verify.
- With a backup target, it restores just after confirmations, and at the end holds every backup against a read made once no write can land.
  It also claims the target and loads it beside the running cluster, gives the claim back, and rehearses. That runs the tasks, the proof and
  the loader; a restore into a second cluster runs only on real processes.
- An encrypted target may get no plain object, and a restore no API key that is called revoked.
- With five nodes too, it then loses two, and [repairs](../docs/operate/repair.md) their shards. Nothing may come back, and only puts after the reported time be missing.
- Once the cluster lists a backup no more, nothing of it may reach the target, and one that is listed as complete must be whole.
- After each election it reads from the winner and from every former leader, and from the parent of a split, at once. It also erases an owner whose last reply is still valid.

Harsh seeds go further.

| They add | Detail |
|---|---|
| Stalled disks | One or two nodes' syncs take 0.3 to 5 s, all through the faults. |
| Aimed kills | Such a node dies just after it sends or logs something, and is back at once with its witness. The one peer that heard it is often cut off. |
| More elections, and full drift | A leader is killed, cut off or stopped every few seconds. Elapsed clocks run up to 0.1% fast or slow. |
| Former directories | In a quarter of them, a node catches up on an empty disk, and then returns to its former one and its witness. |
| A check of durability | A stalled node's votes, acknowledgements and commits are held against what a power loss would leave it. |
| No excuse without a reboot | A replica may wait for a dead node only if its own has lost a witness or a disk. |

From 5,000,000,000 on, a power loss may change a joined node's address.
From 10,000,000,000 on, reboots meet dead nodes and zones, and must be served within 5 s.
In every seed, no two processes may lead one term.
