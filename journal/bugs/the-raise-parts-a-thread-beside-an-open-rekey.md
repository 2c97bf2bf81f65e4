# The raise to floor 6 takes a thread apart beside an open re-key

**Found by** a tester of the core. The release started a re-key from keys into labels, the floor rose, and the re-key was rolled back. A put then prolonged none of the thread's older records.

**Cause,** by reading. The raise's pass judges rows as if the open re-key were committed, and gives them lifetimes of their own. The release has no such pass, so a fix has caused this.

**Fix.** [The pass of floor 7](../proven-threads.md) leaves those rows until the re-key has ended.

**Test:** `test_a_thread_outlasts_a_raise_beside_a_rekey_that_is_rolled_back`.
