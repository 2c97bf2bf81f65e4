# A rebooted node leads too soon

**Found by** the run at full size that was to show a short commit log's gain ([runs K and L](../real-machines.md#l-why-a-quick-reboot-still-failed-calls)).

**How it showed.** A machine rebooted beside a lost zone. Its nodes opened in 2 s, and 66,000 calls failed all the same.

**Cause.** The rebooted replicas campaigned as soon as they had rejoined, and won half of their shards. They then met the whole outage's calls with cold caches and no connections.
Their machine stayed full for up to 15 s, leases and replies lapsed, and the oldest calls ran out of time. Counting the start's promise from before the opening had probably made them win more often.

**Fix.** A replica that rejoins without an absent member waits 0.7 s before it campaigns, unless only its log can win. Its peer campaigns as soon as it is asked. The shards return as after any restart, 3 s later.

**Cost.** 0.5 to 1.1 s more if both survivors reboot, or beside a survivor of `8f6e57b7` on slow links. A tester of elections found no election that did not end.

**Test.** `TestTheVoterThatHasStayedUpLeadsFirstAfterAReboot`, which fails without either half.
