# The rise from floor 5 stopped at 6

**How it showed.** A tester of mixed versions had a raise from 5 to 6 drain, stopped all nodes and started version 7. That forced the raise to 6 through, and stayed there.
So the cluster got the fence that guesses threads, which the straight rise is meant to avoid.

**Cause.** The rise adopted the target of a raise under way. That was harmless while every such target was below the window.

**Fix.** Below the window, a leader withdraws any raise that drains and would stop short of its own floor. It logs that before anything else, and alone:
a command applies its reports before its calls, and the first report of an upgraded node can be what the drain was waiting for.

**Not changed.** Once a raise to 6 is fencing, the cluster is at floor 6 for every purpose, and nodes may be rolling to version 7 with the way back still open. Nothing stored tells that from a stop of all nodes, so the raise to 7 stays the operator's.

**Cost.** An operator who goes back to the old binary must begin that raise again.

**Tests.** `TestAnUpgradeGoesPastALowerRaiseThatDrains`. `test_the_straight_rise_goes_past_a_raise_that_is_fencing` is expected to fail.
