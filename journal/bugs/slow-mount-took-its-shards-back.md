# A node with a slow mount took its shards back again and again

**Found by** the tester of [the fix](wild-clock-locked-out-of-a-bucket.md) that has such a node give way.

**How it showed.** Each of one node's calls to the target took 2 s. It gave up its shards, and within a minute took them back and gave them up again. An erase went unconfirmed meanwhile.

**Cause.** Any probe that succeeded ended the node's doubt, however long it had taken.

**Fix.** Once a node has given way, its own probe counts only if it is as fast as a peer's must be. A mount that comes and goes still moves the shards each time.

**Test.** `TestANodeTakesNoShardBackWhileItsMountIsSlow`.
