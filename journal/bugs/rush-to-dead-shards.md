# A rush of calls to dead shards filled a gateway

**Found by** a review of the journal. The first fix refuses such calls after 4 s, and its test sent 450 a second. With 4,500 in two seconds, a healthy shard's call got
`overloaded`, or its connection was reset.

**Cause.** A call keeps its place at the gate `requests`, and its connection, for as long as its shard is silent.

**Fix.** Once that gate is half full, calls to a shard that has been silent for 250 ms wait before it. They are refused only when waiting calls have three quarters of the
connections, or of the room for their bodies. Four calls a second still pass, or one stuck call could keep a sound shard silent.

**Not chosen.** To refuse sooner than 4 s whatever the room would fail calls that a failover serves.

**Cost.** Such a call notices its shard's return up to 200 ms late. What arrives in the first 250 ms still takes places, so some 14,000 calls a second would fill them.

**Test.** `TestARushOfCallsToDeadShardsKeepsOutNoneToAHealthyOne`, on five real nodes.
