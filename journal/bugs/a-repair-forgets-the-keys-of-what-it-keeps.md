# A repair keeps an erase, and forgets its idempotency key

**Found by** a tester of the core.

**How it showed.** A clearing was confirmed under an idempotency key, and a survivor that had missed it took it from the target. Its retry then applied again, and took a put that was confirmed after the repair.
The retry of a reopening likewise ended a later closing.

**Cause.** A note at the target has no request id, so the survivor remembers no outcome.

**Fix.** To put the id into the note would change a stored form. So for 10 minutes the leader refuses, before the log, what could do harm if it is a retry (`store/shard/lost_keys.go`):
an erase under a key that has the scope of a missed one, if the owner has a later put, and a reopening under a key of an owner that was closed since the loss. They get `outcome_unknown`.

**Cost.** A new erase or reopening of that shape is refused too, unless it comes without a key. A retry that can take nothing still applies, with a new epoch and receipt.
At first the check [missed closings and namespaces](a-kept-closing-applies-twice.md).

**Puts.** The retry of a lost put also brought back a memory that a missed, shortened deadline had ended. That was first thought to need a new store version, since such notes leave no memo.
But a repair stores evidence of them for imports, so the leader refuses a put under a key whose name or thread has evidence from the lost time. That costs a read for each such put in those 10 minutes, and new ones to those names are refused too.
The first try still failed, which showed that [the evidence was no longer stored](a-repair-forgets-shortened-deadlines.md).

**Tests.** `TestTheRetryOfAnEraseThatARepairHasKeptTakesNoLaterPut`, `TestTheRetryOfAReopeningThatARepairHasKeptEndsNoLaterClosing`, `TestTheRetryOfALostPutRevivesNoExpiredMemory`, `TestTheRetryOfALostPutRevivesNoEndedThread`.
