# Past its network's capacity a cluster served almost nothing

**Found by** a run on twelve machines, where a third of all calls failed. On one machine, 48 clients offered 670 calls a second to links that carry 500, and 63 were served.

**Cause.** A node whose link is full finds itself sick, and gives its shards away. The clients had narrowed their lanes to it, and held seconds' worth of calls. Their lanes to the next leader were wide open,
so all those left at once. Its replies then queued until they lapsed, and it passed the shard on.

**Fix.** A call that has waited takes its lane's limit along to the next node. That limit rises again with the first prompt replies.

| Calls served a second, from 12 to 24 s, in one run each | |
|---|---|
| Before | 80; 83; 63 |
| A follower's word for a silent leader serves all calls | 58 |
| A call whose reply would come too late is not sent | 300, but unsteady |
| **The limit goes along** | 395; 386 |
| All three | 392; 402 |

Where each packet was charged 7,500 bytes, as in a tunnel, the old client served 510. Sending calls in convoys raised that to 700, but that adds capacity and delay, and mends no collapse. Only the one rule was kept.

**Left.** Leaders still change while a link is full, ever more seldom. It has not run on twelve machines again.

**Cost.** A node that takes over from a congested one gets its own calls more slowly for a moment.

**Tests.** `TestAQueueTakesItsLimitToTheNextLeader`, `TestAClusterGoesOnServingPastItsLinksCapacity`

## The test was near its limit

It demands 200 calls a second, and a run of CI at `e053dd1c` served 199. Its limit is unchanged. These runs followed, many at once on a busy machine:

| Build | Runs | Mean; least |
|---|---|---|
| `d7b5a949` | 12 | 289; 226 |
| `e053dd1c` | 8 | 265; 245 |
| Without the call-off of a silent hand-over; the backlog's window; the wait for a leader | 4 each | 239, 256 and 262; **163** |
| Without [sequels](../whole-turns.md) | 6, and 6 more | 304; 262, and then 257; 204 |
| With no sequels while reads are slow: over 250 ms; over 60 ms | 12; 10 | 262 and 271; 208 |

Sequels seemed to be the cause, until their second six. The newer code may serve a tenth less, but the runs differ as much by the minute. Nothing was changed.
All of these are far below the 390 that the fix first gave, on a quieter machine. [The cause was in the lanes](full-links-carry-lapsed-replies.md).
