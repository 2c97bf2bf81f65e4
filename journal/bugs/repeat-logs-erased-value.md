# A receipt said `purged` while a repeat held the value in every log

**How it showed.** A put was repeated under its idempotency key after its erase. The repeat changed nothing, but the receipt reached `purged` while all three nodes' files held the value.

**Cause.** Only applying an entry found out that it was a repeat, so it was logged whole, behind the index up to which the purge trims. The simulator had met this, and excused it.

**Fix.** The leader screens each write first: is it a repeat, late, or shut out? If so, or if it cannot tell because the first attempt or an earlier term's entries still wait, it logs only the time.
When that entry applies, the write is judged against the state there, without a commit. No entry changes its meaning, so this works at any floor. The simulator's excuse is gone.

| Not chosen | Why |
|---|---|
| Answer a remembered id as a read | It misses a first attempt that waits in the log. A batch's reads, the reply horizon and the backup's evidence would each need a second path. |
| Log the repeat without its values | Names stay. If the id were forgotten just then, empty values would be saved. |

**Cost.** One more lookup of the id on the leader for each write. Writes that meet a leader before its first entry has applied take two rounds of the log.

**Tests.** `node.TestARepeatPutsNothingBackIntoTheLog`, and the simulator's search of the disks.
