# Chunks side by side never cross a slow link

**Found by** a tester of [the change](a-large-shards-backup-never-ends.md) that sends a backup's chunks side by side. No release had it.

**How it showed.** A shard of 23 MB went to S3 over a link of 380 KB a second. After 170 s the target had nothing, and the status said `context deadline exceeded`.
`8f6e57b7` took 86 s. At 2 MB a second the backup passed. Nodes that share a link each have only their part of it.

**Cause.** Chunks that share a link all end late, and each request has 30 s. So with eight at once all of them failed, and each new try did the same.

**Fix.** A job's first step has one chunk. Each later one has as many as would take 10 s at the last one's pace, within the bound of memory. That backup takes 86 s again.

**Cost.** A part of several chunks may take one more step.

**Test.** `TestABackupSendsFewChunksAtOnceOverASlowLink`.

## Again, with rows that compress unevenly

**Found by** a tester of the core, who read that fix. `623c70bf` has it.

**How it showed.** The newest 2 MB of a shard were repeated text, and 14 MB more were noise. Over 300 KB a second no backup was complete after 200 s. `8f6e57b7` took 94 s.

**Cause.** The pace was counted in chunks. The first was a few kilobytes once compressed, so the second step sent eight large ones, in each try.

**Fix.** The pace is counted in the bytes that were sent.

**Test.** `TestAChunkThatCompressesWellSendsNoCrowdOverASlowLink`.
