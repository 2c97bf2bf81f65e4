# After a restore, an import revived a memory that had gone with a later source

**Showed.** A tester of operations backed up, imported a memory, put it again with a source, and erased that source. After a restore, the same file brought the memory back.

**Cause.** A restore turns each note of an earlier deadline into evidence against older lines. The note of a new source has no deadline until `asDeadlines` gives it that of the next
cascade, and only the rows in the backup were judged by that.

**Fix.** The evidence is made from the same notes as the rows' fate. No form changes, and nothing else was tried.

**Cost.** The notes do not name the source, so the line also stays out if the cascade took only other memories, as its row would.

**Test.** `shard.TestAfterARestoreALineStaysOutIfItsCopyWentWithALaterSource`.
