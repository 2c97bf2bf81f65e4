# A run saved a summary of a memory that the user had just deleted

**Found by** a tester of the listed limits. A run read a memory, the user erased it by key, and the run saved a summary that quoted it, in both languages.

**Cause.** The shard held a put to the erases of its own key and of namespaces, and to no other key.

**Fix.** A run's put to the store names an epoch up to which no other has erased anything that the run has read. If the owner's epoch has moved, the run asks which of those records have gone, and whether by an erase. It needs no new store floor.

**Rejected.** The handle's rule also refuses checkpoints, and takes an expiry beside any erase for an erase. A background merge of memories would then drop ordinary turns.

**Care.** A delete's reply waits for earlier reads to lapse. So a put first waits for the deletes that its run has under way, or one tool's delete would fail a parallel tool's put.

**Cost.** No request without an erase. After an erase of something else, the first put takes three more requests, and one or two for each record that has changed.
These are the medians of three alternating runs, in ms, with `lethe dev` on four cores of a busy machine. They compare the packages before and after all the guard's fixes of this round. Only the last row differs by more than the noise.

| | Python, before | After | TypeScript, before | After |
|---|---|---|---|---|
| A turn with the saver, in a thread of 40 | 14.5 to 17.7 | 12.8 to 15.8 | 13.8 to 15.2 | 12.3 to 19.2 |
| The same with a search and a put | 14.1 to 18.8 | 11.7 to 18.0 | 12.8 to 16.7 | 12.6 to 15.2 |
| That put alone | 1.3 to 1.8 | 1.2 to 1.7 | 1.3 to 1.5 | 1.2 to 1.5 |
| That put after the erase of an unread item | 2.6 to 3.2 | 6.5 to 6.8 | 2.6 to 2.8 | 5.6 to 6.8 |

Of two memory managers that overlap, the second fails if the first has deleted something that it read.
A search does not show sources, so a derived hit that has expired counts as erased once anybody else has erased anything of that owner.

**Tests:** `test_forget_that.py` and `forget-that.test.js`. Five older tests had a put pass after such an erase. They now erase something unread, or put before the erase.
