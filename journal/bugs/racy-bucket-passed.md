# A bucket that lets racing writes through passed its check

**Found by.** A reviewer of the documented limits.

**How it showed.** The docs named SeaweedFS 4.16 as such a store. Claims and deletions of backups rest on conditional writes.

**Cause.** The check sent one write at a time.

**A first fix was undone.** Its 16 races of 8 writes never ended on a sound SeaweedFS 4.18. The store's log and a dump of its goroutines show why: writers that pass its first test of the condition
meet at a lock on the object, and each loser sleeps for a second or more before it tries again. Each race took seconds, and after 25 s three writers still waited there.

**Fix.** The race is staged. One write sends its headers, a second overtakes it, and then the first sends its body. So they do not meet at the lock. Only two winners refuse a store, and the first writer waits for 3 s at most.
SeaweedFS 4.09 was refused in 20 checks of 20, and 4.18 in none. Version 4.16 was not to be had.

**Cost.** 0.6 s, once in the life of a process. The race misses a store whose only gap comes after it has read the body.

**Test.** `TestAStoreThatLetsRacingWritesThroughIsRefused`.
