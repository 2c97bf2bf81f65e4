# Calls to dead shards fill a gateway

**Since then.** Store version 5 fixed it: [only so many calls wait for a stuck shard](../stuck-shards.md). The test passes. [A rush in the first seconds](rush-to-dead-shards.md) was a bug of its own.

**Found by** a tester of the core, in two runs of two. No data is lost and no answer is wrong.

**How it showed.** Two of five nodes were killed, under 1,200 gets and puts a second over 400 owners. From the sixth second on, the owners whose shards kept their majority got `overloaded` from the gateway:
4,177 of 22,503 calls, and 2,884 of 23,110. None did at 400 a second, or with the load aimed at those owners alone.

**Cause.** A gateway rations its 4,096 places by owner and by key, not by shard (`gateway/places.go`). A call to a shard without a leader keeps its place for the session's whole 10 s, so about 400 a second take them all.

**A lead.** Refuse a new call at once if its shard has been silent for some seconds, and such shards hold half of the places. That would also refuse calls that now outlast a slow election.

**Test.** `TestCallsToADeadShardDoNotFillAGateway` showed it. It counts the calls that wait in a session, so a fix in the gateway needs a test there.
