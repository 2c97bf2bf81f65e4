# A full link carried mostly replies that lapsed

**Found by** CI, where `TestAClusterGoesOnServingPastItsLinksCapacity` failed about one run in 30.

**How it showed.** The leader's link was full in every second, yet after each change of leader only 70 to 200 calls a second were served. Leaders changed every few seconds, so the result depended on when they did.

**Cause.** A lane yields to a slow path only down to a floor: 20 calls at a delay of 300 ms, and 6 at 550 ms. For 48 clients that is a queue of over half a second, and TCP's repairs push many replies past their 750 ms.
A lane also reopens by the clock, so the first quick replies of a new leader undid the limit that it had taken along.

A model in virtual time showed a second fault, which the test is too short for. After a minute a lane measures its quickest trip anew, and took the standing queue for distance. From then on the link served about a third of what it carries.

**Fix.** From its first reply that is too late, until no call has waited for a second, a lane of reads is capped by a window, in `session/path.go`.
The window moves with each reply, as the intake's does, aims at a delay of 250 ms, and may fall to one call. It goes along to the next leader.

| Real sockets, on three cores | Calls served a second |
|---|---|
| Before, three runs at once | 234; 267; 290 |
| A window that aims at 150 ms | 562; 568; 578 |
| **At 250 ms** | 519; 558; 564 |
| At 250 ms, and it does not go along | 477; 516; 520 |
| Before, nine at once | 249 to 341 |
| **After, nine at once** | 531 to 556 |
| Before, on a machine with a load of 55 to 85 | 156 to 300, in six runs |
| **After, beside each of those** | 501 to 539 |
| Without the window, eighteen at once | 198 to 425 |
| After, eighteen at once, twice | **176**, and 280 to 490; 409 to 529 |

The test is unchanged, and demands 200. It failed that once with a sixth of a core for three nodes and 48 clients, and why that run was so slow is not known. Its link carries nearer to 600 calls than the 500 that it names.

**Why not 150 ms.** A delay may be none of the lane's making, as when a route changes. Lanes have always let 250 ms pass, and a lower aim would hold such a lane to one call.

**Cost.** If a reply comes too late, and the path then stays over 250 ms slower for another cause, a busy lane falls to one call where it kept up to 20. That ends within a minute, when its quickest trip is measured anew.
So on a full link that they share, older clients should get more than newer ones. Neither was measured, nor was `.ci/overload` run again.

**Left.** Leaders still change while a link is full. In the model, the link serves 70 to 90% for a few seconds in each minute, as the quickest trips are renewed.

**Tests.** `TestACrowdFillsEachLeadersLinkWithValidReplies`, `TestACrowdThatTakesItsQueueForDistanceStillGetsValidReplies`, `TestACrowdsLanesOpenOnceItAsksLess`
