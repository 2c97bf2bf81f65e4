# Clients took a proxy's clock for the cluster's

**Found by** a tester of the clients.

**How it showed.** Behind nginx with a clock two minutes ahead, one ordinary refusal was enough: three puts that had ended in doubt were saved after an erase, 15 s later. With the clock a minute behind, every later write got `conflict`.

**Cause.** A client corrects its clock from the `Date` of a refusal, and nginx replaces that header with its own. The command line stamps relayed writes by it too, and judged a slow reply by the `Date` of a read, which was the gateway's machine's.

**Fix.** A gateway tells the cluster's time in `Lethe-Date`, in reads too. Python and TypeScript cannot tell an older gateway's `Date` from a proxy's, so they heed it only in a refusal of the not-after time itself. The command line needs some time to stamp by, so it still takes `Date` from an older gateway.

**What failed.** At first they heeded only `Lethe-Date`. A tester of the last changes found that a client with a wrong clock could then neither put nor erase through a gateway of version 3.

**Cost.** One more header in a read's reply. The packages read the words of an older gateway's refusal. With such a gateway they do not correct a clock that is under 10 minutes ahead, and still take a proxy's clock once a not-after time is refused.

**Tests.** `test_a_proxys_clock_is_not_taken_for_the_clusters`, `test_a_wrong_clock_does_not_stop_writes_through_an_older_gateway`, their twins in TypeScript, and `TestARelayedWriteIsStampedOnTheClustersClock`.
