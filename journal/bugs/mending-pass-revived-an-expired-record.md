# The pass that mends threads revived an expired record

**How it showed.** A tester of the core raised the store floor to 6 after the runbook's re-key, and put a short-lived record into a thread while the pass was inside that owner.
Gets showed it expired. When the pass reached an older record of the thread, it was served again, and an erase of it took that older one too.

**Cause.** No row may join a lifetime across a listed row with which that has ended. But a put into a lifetime from floor 5 was not listed, and the pass never visits rows above its cursor.

**Fix.** From floor 6 each put into a thread is listed. That costs one key for each such put, as in any newer thread.

**Tests.** `shard.TestTheRaisesPassRevivesNoRecordThatCameMeanwhile`. It imports a line, since a put now moves the older record too.
