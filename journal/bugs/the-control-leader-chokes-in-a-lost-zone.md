# The control leader chokes in a lost zone

**Open, and without a test.** It has not been reproduced on one machine, and no fix was tried.

**Found by** [run M](../real-machines.md#what-stands-in-the-way), with 300 nodes and 2,000 processes at the peak. Runs J and L failed no call in their cuts, and K's new build 1,136.

**How it showed.** When a zone was cut off, about 3,000 calls a second failed, 31,938 in all. That is the rate of one node's shards.

**Cause, by the logs.** Node 1 led the control group, and had just invited leaders, which gather on the lowest id. It then had a hundred nodes to sideline, a new map to give to every process, and half as many calls again.
Its machine was full, its heartbeats took 400 ms, and it lost touch with its groups again and again. It called itself sick, but needed 20 s to be rid of its shards.

**Leads.** In a large cluster, the control leader should invite no leaders. It now hails each silent member every 400 ms, where `8f6e57b7` took 2 s; that cost was not measured.
