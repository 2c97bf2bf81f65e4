# A silent shard holds an event loop's turns

**Found by** the measurements of [calls after an outage](../after-an-outage.md#python-and-typescript). It is open.

**How it showed.** While some shards were silent, the calls of an asyncio or TypeScript client waited for every shard.

**Cause.** An event loop runs 64 calls at once, and a call keeps its turn while a gateway holds it for its shard, which may be 10 s.
The others wait in one queue, before their timeouts start.

**Why it is open.** The command line's remedy is that a call leaves the window after 250 ms. Here that would pass only 256 slow calls a second,
and a flood's calls are slow too, so the turns would no longer bound it. That was judged on paper. A client would have to learn from the gateway which calls wait for a shard.

**Tests,** expected to fail: `test_many_calls_for_a_silent_shard_hold_up_no_other` and `many calls for a silent shard hold up no other`.
