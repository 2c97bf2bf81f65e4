# A follower whose disk hung stopped the purges of the healthy nodes

**How it showed.** A tester of the core hung one disk of three. The other two ended no purge, kept erased bytes, and grew by 12 to 20 MB a second for 3 MB of live data.

**Cause.** The follower fell behind and took a snapshot into memory. It could never acknowledge that, but it answered every heartbeat, so its leaders kept their logs for it.

**Fix.** A node says with each such answer that its disk has stalled, in a new topic of mail. It then counts as silent, and is sent no snapshot.

| Considered | Why not |
|---|---|
| Let go of a receiver that has acknowledged nothing for some time | A large snapshot takes longer to unpack than any fixed time, and would be sent again and again. |
| A stalled node answers no heartbeat | Its promises keep reads going while another replica is down. |

**Cost.** None was measured. A node before store version 4 does not say it, and still has this effect until it is stopped or replaced.

**Test.** `TestNoLogIsKeptForAFollowerWhoseDiskHangs`.
