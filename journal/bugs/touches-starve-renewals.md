# Tiny touches, or a backup on full disks, kept renewing reads out until their records expired

**Since then.** Store version 5 fixed the rest. A node cancels a snapshot that keeps touches from their room: `TestASmallTouchPassesWhileABackupHoldsTheGarbage`.

**How it showed.** A tester of [the bounds on rewrites](rewrites-escape-every-bound.md) found two ways, neither with a fault.

| Load | Cause | Fix |
|---|---|---|
| 64 callers sent batches of 25 tiny touches, 20 ms away. 42 passed a second (710 before those bounds), and no renewal did. | Each touch weighed 1.5 MiB, and renewals waited in the same line, with less patience. | Renewals have their own lines and their own part of the disks' leeway. A busy leader weighs touches by their records, and by the owner's puts that may apply first (`node/touches.go`). |
| On nearly full disks, a backup or a slow list stopped all renewals while it ran. | Its snapshot kept the garbage, and a cramped node had no leeway for anything. | Renewals slowly take a second loan. After that small ones trickle, at a rate that falls with the free space, until an eighth is left. |

No entry's effect or stored form changes. The message about spare room, which is not yet released, has one more field.

**Tried, and failed.** The second loan at full speed: renewing lists left 89 MB free at the worst moment, against 162 MB when slowed.
Not tried: to weigh a touch by what recent ones wrote, since a burst of large ones after small ones would all be logged.

**Afterwards,** in one run each on shared cores. The first load passed 446 batches a second, and all 22 renewals within 0.25 s. With no delay, 300 callers passed 937 a second (360 before).
Through a backup, touches and renewing lists stood still for 10 s, but each small renewal was served within 0.2 s, and no record expired.
Batches of large touches at ten times the load took nodes of 256 MB to 316, and all were served 12 s after its end. Touches and renewals stopped no node with a full disk.

**Cost.** A busy leader reads up to 1 MiB of a batch's records twice. Renewals can take more of what a full disk keeps back.

**Left at first.** On full disks, all touches, and renewals that weigh over 96 KiB, wait for a snapshot's end, so a record that only they keep alive can expire.
`TestASmallTouchPassesWhileGarbageCannotBeFreed` showed it. Two attempts let touches of up to 96 KiB trickle. Each made that test pass, and broke something else on the node tests' simulated disks:

| Attempt | What happened |
|---|---|
| They share the line of small renewals. | Followers cannot tell a small touch from its entry, and put them all off. After 7,500 the shard stood still, and an erase was refused. |
| They have their own line, and a follower that is needed weighs each on its loop. | Erases went on. But with 10 MiB free, ten touches a second of one 64 KiB record took all the room within 20 s, and then every renewal was refused too. Without the change, renewals were served for all of 30 minutes. |

Each touch stores a copy that the snapshot keeps, so any rate only decides when the room ends. A real fix needs a touch that copies nothing, which is another form of row, or an end to the snapshot, which fails the backup. Neither was built.

**Left as it is.** A renewal still applies after the touches that are in the log, at most 32 MiB. Touches of records that are not in memory are still not read ahead.

**Tests.** In `internal/node/rewrites_test.go`: `TestBatchesOfSmallTouchesShareTheLog`, `TestARenewalDoesNotWaitForItsOwnersTouches`, `TestRenewalsGoOnWhenTouchesHaveUsedUpTheLoan`,
`TestSmallRenewalsTrickleWhileGarbageCannotBeFreed` and `TestTouchesWeighThePutsAheadOfThem`. Two older tests expected tiny touches and a tiny renewal to be refused. They now use large values, with the same checks.
