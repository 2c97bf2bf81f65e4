# A stop that cannot hand over takes over 5 s

**Found by** a tester of the core, who traced three slow stops among 175 in earlier recorded runs.

**How it showed.** A leader with a slow link to its peers, amid large puts, exited 5.09 to 5.11 s after SIGTERM. The manual promises 5.

**Cause.** The node waited the whole 5 s for its hand-over, and exited only then.

**Fix.** It waits 4.5 s. A gateway inside the node still gets its 2 s first.

**Cost.** A hand-over that would have ended in the last half second now leaves its shards to an election.

**Test.** `TestAStopThatCannotHandOverLeavesTimeToExit` checks only the wait, since a timed exit would fail on a busy machine.
