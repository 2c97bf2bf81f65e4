# The pass that mends threads ended a record by a pause that it was never in

**How it showed.** A tester of the core had a policy of 40 s on a part of a split thread. A draft there was live after the raise to floor 6, and gone after the pass, 29 s early.

**Cause.** A lifetime remembers the pauses in which a policy ran out, and those end each covered row that is older. A row that the pass brought in got the pauses too.

**Fix.** Such a row is dated as moved, as by a re-key, since it has just been judged alive. That is done only if the lifetime has pauses, because an import refuses some edited lines that were exported before a move.

**Tests.** `shard.TestTheRaisesPassEndsNoRecordByAPauseOfAnother`.
