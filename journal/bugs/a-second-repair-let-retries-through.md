# A second repair let retries undo what the first had kept

**Found by** a tester of the operator's tools.

**How it showed.** The survivor of a repair rebooted, and `lethe repair --yes` was run again, as the manual says. Retries of writes that it had missed then applied anew. They undid shortened deadlines, brought expired memories back, and erased later puts. So they did after the loss of two more nodes.

**Cause.** The leader [refuses such retries](a-retried-touch-undid-a-kept-deadline.md) by the time of the loss and by the epochs of the missed erases. The state has those only for the latest repair.

**Fix.** After any repair but a shard's first, the leader takes every note of the last 10 minutes for one that a repair has kept. Nothing stored changes, so that holds at floor 7 too.

**Cost.** For 10 minutes after such a repair, a write under a key may get `outcome_unknown` for a name that was just imported, or just erased from an owner with a missed erase.

**Test.** `TestRetriesUndoNothingAfterASecondRepair`.
