# A follower whose disk hung stopped the purges of the healthy nodes

**How it showed.** A tester of the core hung one disk of three. The other two ended no purge, kept erased bytes, and grew by 12 to 20 MB a second for 3 MB of live data.

**Cause.** The follower fell behind and took a snapshot into memory. It could never acknowledge that, but it answered every heartbeat, so its leaders kept their logs for it.

**Fix.** A node says with each such answer that its disk has stalled, in a new topic of mail. It then counts as silent, and is sent no snapshot.

The same tester then hung a follower that still ran a released binary, which does not say so, with the same result. Such a receiver now gets only so long to acknowledge a snapshot:
as long as it may be silent, and 100 ms for each chunk. A newcomer gets 500 ms for each, and a minute more.

| Considered | Why not |
|---|---|
| Give every receiver only so long | A node that is merely slow would be sent its snapshot again and again. |
| A stalled node answers no heartbeat | Its promises keep reads going while another replica is down. |

**Cost.** None was measured. A hung node before store version 4 is sent a snapshot again after each such wait, and so is one that unpacks more slowly than that.

**Tests.** `TestNoLogIsKeptForAFollowerWhoseDiskHangs` and `TestNoLogIsKeptForAnOlderBinaryWhoseDiskHangs`.
