# A leader that saw a clone kept its shards' puts from the target

**How it showed.** A check of the promises lacked 66 puts after a restore, and the manual was weakened to match. A tester of the listed bugs showed it again: one node of three saw a clone, and a restore lacked 28 to 44 of 120 puts.

**Cause.** Its peers could not confirm its evidence, and increments wait for evidence. A node gave way only if its own probe failed, and a probe passes at a clone.

**Fix.** A node is outvoted when most voters miss its evidence, or most neighbours its parcels. Silence does not count. Its probes then fail until its target gets a pulse that another node has written since, so it gives way like any node that cannot use the target.

**What failed first.** A peer that has missed evidence probes for itself, and gave no answer to a question that came meanwhile. Now any probe answers.

**What was rejected.** To let the node back once it finds its peers' evidence: the next leader ships the very notes that the clone already has.
And to have every probe demand a fresh pulse: with the control leader at the clone, the other two would give way.

**Cost.** Erases of its shards wait for about 7 s.

**Tests.** `TestALeaderThatSeesACloneGivesWayUntilItSeesTheTarget` in `internal/node`, and the case `test_a_restore_has_the_writes_of_a_leader_that_saw_a_clone`, which now erases and wants every put.
