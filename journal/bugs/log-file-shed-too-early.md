# A file of the commit log was shed a little too early

**Found by** `TestMoreFilesAreKeptOnlyForTheLogOfTails`, which failed 16 times in 360 on busy cores.

**Cause.** The store listed the log's files once to count how many to keep, and again to shed the rest. If a file was cut in between, the count was one short,
and the oldest file went though the log of tails still needed it. Its live entries were written again first, so nothing was lost.

**Fix.** The count is made of the list that is shed. The test then passed 360 times of 360.

**Cost.** None.
