# The repeat of a batch read the thread that it had ended

**How it showed.** A tester of threads read a thread and closed it in one batch. The repeat found the thread empty, with no error.

**Cause.** A repeat's footprint had the names that the batch wrote, but one write moves the deadline of a whole thread.

**Fix.** The footprint has each thread that the batch has written to. Only its row tells a touch's thread. If that has gone, and the owner has had a shortening since, all reads get `not_repeatable`.

**Tests.** `shard.TestARepeatRefusesTheReadsOfAThreadThatItHasMoved`.
