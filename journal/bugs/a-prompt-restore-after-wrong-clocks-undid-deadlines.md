# A prompt restore after wrong clocks undid shortened deadlines

**Found by** a tester of fixes. No release had the bug.

**How it showed.** A node started two hours ahead, and a memory was shortened and ended. A restore with `--clocks-were-ahead` within 30 s of the first stop brought it back, without a deadline.

**Cause.** Such a restore [takes the increments](wrong-clocks-cost-increments-and-proofs.md) until 30 s after the leap begins, or until the present if that is sooner. It also dates the notes from after the leap to the present. A note that is no later than the last increment counts as one whose write was loaded, so those were dropped.

**Fix.** The increments end a microsecond before the present. That lies in the plan, so it also holds where `8f6e57b7` loads a shard.

**Test.** `TestARestoreSoonAfterALeapKeepsOutWhatWasShortenedSince`.
