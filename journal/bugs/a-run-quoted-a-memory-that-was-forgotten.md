# A run saved a summary of a memory that the user had just deleted

**Found by** a tester of the listed limits. A run read a memory, the user erased it by key, and the run saved a summary that quoted it, in both languages.

**Cause.** The shard held a put to the erases of its own key and of namespaces, and to no other key.

**Fix.** A run's put to the store names an epoch up to which no other has erased anything that the run has read. If the owner's epoch has moved, the run asks which of those records have gone, and whether by an erase. It needs no new store floor.

**Rejected.** The handle's rule also refuses checkpoints, and takes an expiry beside any erase for an erase. A background merge of memories would then drop ordinary turns.

**Care.** A delete's reply waits for earlier reads to lapse. So a put first waits for the deletes that its run has under way, or one tool's delete would fail a parallel tool's put.

**Cost.** Nothing without an erase. After an erase of something else, the first put takes three more requests, and one or two for each record that has changed. Of two memory managers that overlap, the second fails if the first has deleted something that it read.
A search does not show sources, so a derived item that has expired counts as erased once anybody else has erased anything of that owner.

**Tests:** `test_forget_that.py` and `forget-that.test.js`. Five older tests had a put pass after such an erase. They now erase something unread, or put before the erase.
