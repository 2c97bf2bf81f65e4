# A restore still tore a batch beside a watermark or a policy

**Found by** a tester of fixes, who restored a bucket as it was after single writes.

**How it showed.** The cluster was lost between a move's notes and its increment, and the restore had the memory under neither name. That took one of two things. The followers paused for 0.2 s as the leader's watermark came due. Or a policy was set at that moment, which tore 1 of 60 states that were tried.

**Cause.** A restore takes unmarked notes [only as far as it has the writes before them](a-restore-tears-a-batch.md). It took a watermark for proof of that, but a watermark speaks only for confirmed writes, so it could pass a batch that was still being logged. And a note of new rules always counted, and took all earlier notes along.

**Fix.** A watermark ends at the oldest entry that is still being logged. It proves a note only if it is later by more than two clocks can differ, since it may be a former leader's. New rules now go with the note before them. A split still takes those along, since the half that it keeps may have sent later writes.

**What failed first.** The margin alone did not cover a batch that took 5 s to log.

**Cost.** A restore's reported time may be earlier by one commit. It also widened [the bug of a lost mark](a-lost-mark-undid-an-erase.md).

**Tests.** `TestARestoreTakesUnmarkedNotesOnlyWithTheWritesBeforeThem`, and the slow batch in `TestARestoreHasAMovedMemoryWheneverTheClusterIsLost`.
