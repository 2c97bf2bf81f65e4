# A longer route is taken for a queue

**Found by** a tester of the clients' windows, from a lead of their author's. It is partly open.

**How it showed.** A gateway served 100 gets a second from three nodes, through a proxy. The link was cut for 1.5 s, and then took longer. These are single runs on a busy machine.

| The route is longer by | Before the fix | With it | `8f6e57b7` |
|---|---|---|---|
| 200 ms | 60% were refused and the rest took 9 s, until the run ended after 25 s | None was refused | None |
| 300 ms | Over 90%, likewise | 370 in the first 10 s, and then none | None in one run; 60% from 10 s on in another |

**Cause.** Late replies narrow the intake and each lane's window. Those then aim at a delay beyond the quickest reply of the last minute.
A longer route keeps every reply past that target, so the intake stayed at 8 reads and each lane at one. In virtual time, a link that merely varied by 400 ms did the same.

**Fix.** A window that has stayed near its least for 2 s cannot be the cause of the delay. Until the next late reply, it [lets replies take 500 ms](../../internal/session/leniency.go) in all.

- To forget the quickest reply would not help on an unsteady link, and processes that share a queue could raise each other's targets without end. That was rejected on paper.
- The first form excused the delay only while the window was narrow. The lane then fell to its own floor, and refused a quarter of the calls.

**Cost.** Processes that overload one link may take their queue for a route. In virtual time, 48 of them then kept a queue of 500 ms in place of 250, and the link still carried only valid replies.
With the first form, `TestAClusterGoesOnServingPastItsLinksCapacity` served 516 to 545 calls a second, against 518 to 560, in four runs each.

**Open.** From 250 ms on, a window needs some seconds to grow, in which calls are shed. And with no late reply there is no window, so the lane falls to its floor for up to a minute, as in `8f6e57b7`: at 450 ms both refused half of the gets.
Leniency does not reach a route of 500 ms or more either. One process cannot tell these from a crowd's queue, which that floor is for.

**Tests.** `TestALongerRouteAfterACutKeepsNoIntakeNarrow`, `TestALongerRouteAfterACutKeepsNoLaneNarrow`. Expected to fail: `TestALongerRouteAfterACutFailsNoCall`, `TestARouteThatGrowsLongerFailsNoCall`.
