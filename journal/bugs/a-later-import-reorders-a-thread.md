# A later import moved a thread's oldest record to the head of its lists

**Found by** a tester who held a record of requests against the promises.

**How it showed.** A thread was exported and imported after its third, fourth and fifth put. The source listed 5 4 3 2 1, and the copy 5 1 4 3 2. A line that showed only a renewal did the same.

**Cause.** The first line with the later deadline applied as a touch, which gives a new revision.

**Fix.** From store floor 6 such a line applies as a renewal, and leaves the evidence that a put to the thread would. Below that floor the log must apply as it did, so the order still changes there.

**Cost.** By the code, a restored copy that lines have only renewed still counts as restored. If it runs out here, its next line can get `conflict`.

**No bug.** The same tester saw an expired line end a memory that was touched here later. That line's content was put after the memory's, and so replaces it, as it would have a moment before its deadline.

**Test.** `TestALineThatOnlyMovesADeadlineKeepsTheOrderOfLists`. Floor 5 is no longer served, and `test_after_version_5_a_later_import_keeps_a_threads_order` covers a cluster that began there.
