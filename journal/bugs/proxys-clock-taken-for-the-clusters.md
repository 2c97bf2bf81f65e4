# Clients took a proxy's clock for the cluster's

**Found by** a tester of the clients.

**How it showed.** Behind nginx with a clock two minutes ahead, one ordinary refusal was enough: three puts that had ended in doubt were saved after an erase, 15 s later. With the clock a minute behind, every later write got `conflict`.

**Cause.** A client corrects its clock from the `Date` of a refusal, and nginx replaces that header with its own. The command line stamps relayed writes by it too, and judged a slow reply by the `Date` of a read, which was the gateway's machine's.

**Fix.** A gateway tells the cluster's time in `Lethe-Date`, in reads too. Python and TypeScript heed nothing else, since they cannot tell an older gateway's `Date` from a proxy's. The command line needs some time to stamp by, so it still takes `Date` from an older gateway.

**Cost.** One more header in a read's reply. With an older gateway, the packages correct no wrong clock.

**Tests.** `test_a_proxys_clock_is_not_taken_for_the_clusters`, its twin in TypeScript, and `TestARelayedWriteIsStampedOnTheClustersClock`.
