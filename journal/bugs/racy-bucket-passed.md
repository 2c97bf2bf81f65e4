# A bucket that lets racing writes through passed its check

**Found by.** A reviewer of the documented limits.

**How it showed.** The docs named SeaweedFS 4.16 as such a store. Claims and deletions of backups rest on conditional writes.

**Cause.** The check sent one write at a time.

**A first fix was undone.** Its 16 races of 8 writes never ended on a sound SeaweedFS 4.18. The store's log and a dump of its goroutines show why: writers that pass its first test of the condition
meet at a lock on the object, and each loser sleeps for a second or more before it tries again. Each race took seconds, and after 25 s three writers still waited there.

**Fix.** The race is staged. One write sends its headers, a second overtakes it, and then the first sends its body. So they do not meet at the lock. Only two winners refuse a store, and the first writer waits for 3 s at most.
SeaweedFS 4.09 was refused in 20 checks of 20, and 4.18 in none. Version 4.16 was not to be had.

That missed a store whose gap comes after it has read the body, and the test's store had been changed to match, as the fix's tester found. So up to eight rounds follow in which two writers send their bodies at once.
No round starts after a second. The test has both stores.

**Cost.** Once in the life of a process, 2.6 to 4.8 s on SeaweedFS 4.18, which passed 23 checks of 23. The two checks right after that store's start took 16 and 24 s. No race can prove that a store has no gap at all.

**Test.** `TestAStoreThatLetsRacingWritesThroughIsRefused`.
