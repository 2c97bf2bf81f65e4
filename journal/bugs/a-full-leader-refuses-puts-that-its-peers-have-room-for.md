# A full leader refused puts that its peers had room for

A tester of the [disk floor](../disk-floor.md) found it. Beside two nodes with 3 GB free, a node just above its floor refused all puts with `keep_sources` in the shards that it led.

It lacked room for the most that they might inherit, but handed its shards over only below the floor. Refused puts never took it there.
It now answers `unavailable`, which callers retry, and gives the shard away for as long as it alone lacks that room. The first such put waits for the hand-over.

`TestALeaderWithoutRoomForADerivedPutHandsOver` shows it.
