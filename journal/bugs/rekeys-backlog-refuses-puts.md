# A re-key's backlog has quiet owners' puts refused

**Since then.** Store version 5 fixed it: no put is refused for a queue that a re-key is about to drain. The test passes.

**Found by** the promise check, on nodes of 96 MB and a machine with a load of about 100. No data is lost and no answer is wrong.

**How it showed.** In seed 6009 a quiet owner's put was refused for 13.8 s, beside a re-key and its rollback: "the shard's replicas are behind in applying its writes".
Seeds 6022 and 6024 got that refusal also with [the fix for one owner's backlog](one-owners-backlog-refuses-others.md), the first beside moves and splits, the second beside re-keys and drains. There it took 52 s until all shards took puts.

**Cause.** A leader refuses puts once its oldest proposal has waited 1 s, unless one other owner holds most of the queue (`node/admission.go`). The cluster's own work belongs to no owner, so the refusal falls on all.
A re-key [slows down for a laggard](rekey-outruns-a-follower.md), but never stops. The test shows this for a re-key; what filled the queue in each seed was not traced.

**Test.** `TestARekeysBacklogRefusesNoQuietOwner` showed it. With two slow followers, 192 of 600 puts are refused beside a re-key, and none without it.
