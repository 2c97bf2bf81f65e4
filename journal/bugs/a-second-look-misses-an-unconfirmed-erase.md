# A second look misses an erase that waits for the target

**Found by** the author of the fix for [epochs that were given out twice](an-epoch-is-given-out-twice.md), by reading.

**How it showed.** A reply with a derived memory had lapsed on its way to a slow reader. The memory was rewritten without its source, and the source erased in an outage of the target. The gateway still finished the reply.

**Cause.** The second looks of the gateway and of the command take equal epochs for no erase. In an outage both reads show the last epoch at the target.

**Fix.** A get says that its epoch is lowered, in a field of its result that older sessions ignore, and as `epoch_lowered` over HTTP. Both looks count that as an erase.

**Cost.** In such an outage, a slow reply is cut short by any rewrite of its memories. Gateways of the last release keep the fault.

**Tests.** `TestAnEraseThatWaitsForTheBackupTargetEndsAReplyToo`, `TestALoweredEpochVouchesForNoRewrittenMemory`.
