# A failing batch with an erase kept request ids for good

**How it showed.** A tester of the others' leads found 1,700 KB of tables in a store without memories.

**Cause.** The erase opened a new window of outcomes and deleted the oldest. The batch's failure undid the deletion, but the shard had already forgotten that window.

**Fix.** From store floor 6, each way of undoing a request also puts the windows back. Those that were left behind earlier stay on the disk. They hold no names and no content.

**Tests.** `shard.TestAFailingBatchWithAnEraseKeepsNoRequestIDsForGood`.
