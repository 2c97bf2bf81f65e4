# A policy of version 3 held up each start

**How it showed.** After 23 nested re-keys, a policy that version 3 had accepted cost about a second for each shard whenever a node started.

**Cause.** Its meaning is the answer of a census that can take exponential time, and that answer was kept only in memory.

**Fix.** From store floor 4 a shard stores it with its rules. That adds a few numbers for each such policy.

At floor 3 the stored rules must equal those of a version 3 replica. So there a node keeps the answer among its own keys, which are in no snapshot or state hash, and which version 3 ignores.
It writes them when the rules change, and with the first entry after a start.

**Cost.** One small key for each such policy, which stays on the node. At floor 3 the census is still taken when the policy is ordered, and at a node's first start on this binary, as version 3 does at every start.

**What failed.** Making the census cheap. It must give the answers that it always has, and the proof of version 4 gives others (`TestAPolicyOfVersion4KnowsALiveNamespace`). It already remembers each
question, but asks about a namespace for each subset of the nestings: 595 questions after 13 re-keys.

**Still open: the first start.** The check of the promises measured it on one node of four shards, on shared cores: 2.8 s after 22 re-keys, 29 s after 25, and over 90 s after 29. Version 3 took 64 s after 22.
To share one answer among a node's shards would only divide that time, and was not tried. `TestAPolicyOfVersion3TakesNoCensusAtTheFirstStart` is expected to fail.

That is mended for a namespace that is still in use. The answer there is only that it has some tenant, and a census that follows no retired name back finds a subset of the tenants in linear time.

To show that a retired namespace has none still takes the whole census.

**Tried, for plain nestings.** Whatever was at a step's new names ends there, so the census can start each inner question at the last step whose new names include it. After 22 re-keys that took 1 ms in place of 691.
But a name without a twin outlasts such a step, and that rule changed the answer in 2 of 44,200 random histories. So it skips only to a nesting below a label that no earlier re-key has given, where it meets no such name.
That changed no tenant in 75,000 histories. After a re-key with a key or a variable label, and where nestings use a label again, it gained nothing.
It was undone: that is a subtle case in frozen code, and the bug stayed open. `81ae7323` has it..** `TestAPolicyOfVersion3TakesNoCensusAtAStart`, `TestAPolicyOfVersion3TakesNoCensusAtAStartAtFloor3`, `TestANodeKeepsACensusThatItHadToTakeAtAStart`, `TestAStoredCensusCapsWhatItDid`.

**Found by.** Work on the fixes for names.
