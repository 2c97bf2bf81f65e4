# A note of an extension ended a restored record

**How it showed.** A tester of the fixes to restores ran seeded chains of restores, and then repeated one on real nodes. A record left its thread under the release. At floor 6 another
was shortened into that thread, which began anew. A restore gave the first record that deadline too.

**Cause.** A thread that begins anew counts as extended from nothing. The restore took that note's deadline even where it was sooner, and floor 5 had left no note of the leaving.

**Fix.** A thread's extension only lifts a deadline that an earlier note gave.

**Test.** `shard.TestAThreadThatBeginsAnewEndsNoRestoredRecordThatLeftItAtFloor5`. The chains are `TestNoChainOfRestoresAcrossTheRaiseProlongsARecord`.
