# Work that rewrites rows filled nearly full disks, and outgrew a node's memory

**Since then.** From store floor 5 [a touch leaves large values where they lie](../touches.md), and a node cancels a snapshot that keeps touches from their room: `TestASmallTouchPassesWhileABackupHoldsTheGarbage`.

**How it showed.** Once puts were refused, touches of large values, renewing reads, a rollback or a new policy each filled the disks to the end within seconds.
Up to all three nodes stopped, and most could not start again. On roomy disks, ten seconds of batched touches took nodes to 3.4 times `--memory-mb`, and left other owners unserved for 100 s.

**Who found it.** A tester of the limits (touches), one of the core (renewals), and one of the operator's commands (the rollback and the policy).

**Cause.** Every bound weighed an entry by its own bytes. These entries are tiny, and write up to 32 MiB. A start then failed because one compaction of level 0 spanned all owners, and its output was larger than the reserve.

**Fix.** No entry's effect or stored form changes. The message about spare room, which is not yet released, has one more field.

- A full node lends such work an eighth of its free space. Then leaders log no more, it applies none as a follower, and it frees its garbage at once (`node/space/rewrites.go`).
  What that does not bring back was no garbage, so it lends an eighth of the rest, and the work never waits for good.
- Touches and renewals are weighed by the most that they may write, and wait before the log, where owners take turns (`node/rewrites.go`).
- A node drafts touches within one budget, and reads none ahead (`node/drafts.go`).
- On a tight disk each table keeps to a sixteenth of the owners, and so does each compaction (`io/disk/slices.go`).

**Tried, and failed.** One compaction at a time on a tight disk: a store that had been filled with garbage opened in 2 of 5 runs. With slices it did in 5 of 5, on a smaller disk.
Refusing a touch after a wait of 1 s: touches must pass behind a backlog, as `TestABacklogOfTheMajorityRefusesOnlyNewPuts` showed.

**Afterwards,** on real processes, none of the four kinds stopped a node. At ten times the load, batched touches took nodes of 256 MB to 307 (878 before), and all were served 14 s after its end (101 s).
A lone node that overwrites had filled started again in 2 of 2 runs, and in 0 of 2 before.

**Cost.** On full disks, 8 callers touched values of 500 KB 31 to 96 times a second, in place of 97 to 140, and some calls took a second (spans of 5 s in two runs, and one before, on shared cores).
A shard has at most 21 touches in its log, or one larger batch, however small their values are ([since mended](touches-starve-renewals.md)). A tight disk gets more and smaller tables.

**Left as it is.** A follower's backlog is still weighed by its entries' bytes. One that is far behind applies what it holds without pause if it comes to lead, or before it takes a snapshot.
Slices do not help a disk that was filled before this change, or by one owner. One batch of touches needs several times its values in memory.

**Tests.** `internal/node/rewrites_test.go` and `internal/io/disk/slices_test.go`; on real disks `TestTouchesDoNotFillWhatFullDisksKeepBack` in `internal/verify/faults`.

**A trickle that stopped erases.** A tester sent 1,000 small renewals a second beside a backup. Leaders logged them, and cramped followers put them off until they withheld their acknowledgements,
so erases stalled for 5 to 21 s. A follower that is needed now applies them rather than withhold, down to the last eighth of its room (`TestNoTrickleOfRenewalsStopsErasesOnFullDisks`).
A tester of that saw a follower with a backlog of large touches fill its disk and exit, in 3 of 9 runs, so other rewrites stop at three quarters. Its shard then waited for the snapshot.
Such a follower now acknowledges without applying, also down to the last eighth (`TestErasesGoOnThoughANeededFollowerHasNoRoomForItsTouches`). A commit needs only the log, and
its leader already refuses puts and touches, so little but erases is added. Below that eighth it still withholds, since a node that exits stops all its shards. This was not run on real disks.

**Left at first.** Touches and large renewals still wait for such a snapshot: 42 s in one run. `TestASmallTouchPassesWhileGarbageCannotBeFreed` showed it.
