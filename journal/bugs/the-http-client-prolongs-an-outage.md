# An outage of 2.5 s failed HTTP calls for 20 s

**Found by** a review of a fleet's failovers, which blamed the gateway. A profile showed the command line's own client.

**Cause.** It dialled for each waiting call and closed most connections again, and its replies lapsed in the queue. The gateway's session also refused calls with 6 s left, once their shard had been silent for 4 s.

**Fix.** The client keeps its connections and sends through a window, and a session refuses only when room is short. [The runs and the costs.](../after-an-outage.md)

**Tests.** `TestTheConnectionsOfABacklogAreKept`, `TestABacklogLeavesThroughAWindowThatSilentCallsDoNotBlock`, `TestCallsWaitOutAnOutageWhileThereIsRoom`
