# A prune made conversations unreadable

**Found by** a tester of the connectors, and one who read the code against its dependencies.

**How it showed.** A pruned thread raised `NotFoundError` after the first write to a `DeltaChannel`, after a turn of an older release, or in its history. So did one that was pruned beside a fork or another prune.
A retry after a prune emptied a subgraph's memory, with no error.

**Cause.** The prune guessed what readers need from the latest checkpoint alone, and acted on a paged listing with no condition.

**Fix.** It leaves a thread in which any checkpoint has a `DeltaChannel` or a transcript. It keeps what a retry starts its subgraphs from, and any other replay that meets a pruned checkpoint is refused.
Each checkpoint rewrites one mark of its thread, and each prune or delete of runs another. Those two apply only while both marks are as before their listing, and else list again.
A run whose parent is pruned saves its next checkpoint whole.

A reader takes a missing parent for the start if the channel has no version there, and a history leaves out what an older prune made unreadable. So such threads open again.

**What failed.** It first kept a subgraph's checkpoint from before the root's parent only after an edit. One of 120 random histories showed that a retry with `durability="exit"` always starts there.

**Other ways.** With one mark for both, each turn would restart a copy. To demand all heads in one reply would end the pruning of long threads, and not stop a fork.

**Cost.** Threads with those channels are not pruned. Each checkpoint has one more put, in the same request.

**Test.** The tests of prunes in `sdk/python/tests/test_saver_rules.py`, `test_a_history_with_failures_and_deletes_goes_as_in_memory` in `test_saver_histories.py`, and `test_saver_of_release_5.py`.
