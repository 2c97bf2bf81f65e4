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
