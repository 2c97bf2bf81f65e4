# A restore dropped a memory that gave up its source in the batch that erased it

**How it showed.** A tester of the fixes to restores gave a memory a source after the backup. One batch then put it again without, and erased the source. It lived on, and a restore left it out. As two requests it was kept.

**Cause.** The restore ordered the put and the erase by their times, and a batch has one time.

**Fix.** It goes by the order of their notes.

**Test.** `shard.TestARestoreGoesByTheOrderOfABatchThatErasesASource`.
