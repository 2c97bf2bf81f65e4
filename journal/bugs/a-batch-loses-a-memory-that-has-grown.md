# A batch lost the memory that it erased, if that had just grown

**Found by** a tester of [the fix for a gateway's memory](batches-pass-a-gateways-memory.md), which caused it. No release has it.

**How it showed.** Sixteen consumers took letters of 400 KB, each with one batch of a get, a list and an erase. At a default gateway with no fault, 99 of 747 letters were erased
and never shown: the get had `not_repeatable`. With a put in place of the erase, 31 of 77. `623c70bf` lost none.

**Cause.** The letter came between the batch's trial and its run. The gateway dropped the larger reply, though nearly all its room was free, and a repeat cannot show what the batch has erased.

**Fix.** When the reply's size arrives, the gateway takes room for it if that is free. Only otherwise is it dropped. Then 0 of 996 and 0 of 248 were lost.
At a gateway of 256 MB whose room was used up, 36 of 3,048 swaps lost their reads; with `623c70bf`, 35 of 3,442. All are single runs.

**Test.** `TestABatchThatErasesAMemoryWhichHasGrownShowsItWhileThereIsRoom`.
