# A quiet caller lost its gateway's lease while the control group was down

**How it showed.** With three of five control voters dead, a caller that had been quiet for one lease period got `unavailable` from its gateway, though its shards had their majority.

**Cause.** The gateway forgot an idle lease by its own clock. The cluster still counted it, since lease time stood still, but could grant no other.

**Fix.** An idle lease is released only once its latest renewal has been answered.

**Cost.** After an outage, a raise may wait one more renewal for such a lease.

**Test.** `session.TestAnIdleLeaseIsKeptWhileTheControlGroupIsDown`.
