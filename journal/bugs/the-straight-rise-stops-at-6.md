# The rise from floor 5 stopped at 6

**How it showed.** A tester of mixed versions had a raise from 5 to 6 drain, stopped all nodes and started version 7. That forced the raise to 6 through, and stayed there.
So the cluster got the fence that guesses threads, which the straight rise is meant to avoid.

**Cause.** The rise adopted the target of a raise under way. That was harmless while every such target was below the window.

**Fix.** Below the window, a leader withdraws any raise that drains and would stop short of its own floor. It logs that before anything else, and alone:
a command applies its reports before its calls, and the first report of an upgraded node can be what the drain was waiting for.

A raise to 6 that is fencing cannot be withdrawn, and once it has ended, nothing stored tells a stop of all nodes from a roll. So while the floor is still 5, a new leader logs no shard's report
until every node runs its binary and it has asked for floor 7. That call is refused, but stays in the audit trail, from which any later leader knows that the rise is due.

**Not chosen.** A flag in the leader's memory would be lost at a restart. One that each voter sets as it applies the log would also be set by a replay, and end a later roll's way back.

**Cost.** An operator who goes back to the old binary must begin a raise that was draining again. One who begins to roll before the raise to 6 has ended may get the straight rise, which evicts old gateways.
While a member is missing, that raise now waits for its return, removal or loss, and so do admin calls; memories are served.
The fence of 6 has guessed threads by then, as on any cluster that has been at floor 6.

**Tests.** `TestAnUpgradeGoesPastALowerRaiseThatDrains`, `TestAnUpgradeGoesPastALowerRaiseThatFences` and `test_the_straight_rise_goes_past_a_raise_that_is_fencing`.
