# The control leader chokes in a lost zone

**Found by** [run M](../real-machines.md#what-stands-in-the-way), with 300 nodes and 2,000 processes at the peak. Runs J and L failed no call in their cuts, and K's new build 1,136.

**How it showed.** When a zone was cut off, about 3,000 calls a second failed, 31,938 in all. That is the rate of one node's shards.

**Cause, by the logs.** Node 1 led the control group, and had just invited leaders, which gather on the lowest id. It then had a hundred nodes to sideline, a new map to give to every process, and half as many calls again.
Its machine was full, its heartbeats took 400 ms, and it lost touch with its groups again and again. It called itself sick, but needed 20 s to be rid of its shards.

**Fix.** The control leader of over 16 nodes invites no leaders. It hails at most 24 silent members each 400 ms: the eight lowest ids always, since a founding needs the first founder, and the others in turn.
Both causes are taken from the logs. The choke was never reproduced on one machine, and the run on 300 was not repeated.

**Cost.** That node's shards share fewer syncs under light load. Of 100 silent members most are hailed every 2.3 s, so one that knows no present control node finds them later.

**Tests.** `TestTheControlLeaderOfALargeClusterInvitesNoLeaders`, `TestTheControlLeadersHailsDoNotGrowWithALostZone`.
