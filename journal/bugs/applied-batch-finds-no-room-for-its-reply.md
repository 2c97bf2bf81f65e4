# An applied batch lost its reads, though it had taken room for them

**Found by** the tester of [the gateway's room for batches](batches-pass-a-gateways-memory.md). Beside 128 callers of large batches, another owner's get and put of 1 MB got `outcome_unknown` at once.

**Cause.** The batch took room for its largest reply at the gate. But once it had written, it also needed a share of the room for sending, which the other batches now hold while they wait.

**Fix.** Without a share it keeps its ticket until the reply is sent. Slow readers can hold a quarter of the gate in that way.

**Test.** `TestABatchThatHasWrittenKeepsItsReadsThoughLargeRepliesHaveNoRoom`
