# After an upgrade from version 2, the status said "Converting" until a shard's next write

**Since then.** What was left has gone, since [floors below 5 are no longer served](../window-of-versions.md).

**Found by** a tester of the pace of re-keys.

**Cause.** A small shard finishes before the control group's floor is 3, below which its word is not stored. Its next report has the same index, and only a higher one counted.

**Fix.** From store floor 4, a report of the same index can add that word.

**Left at first** at floor 3, where replicas of version 3 must store the same. An idle shard's next entry, within 90 minutes by default, ends it. `TestTheStatusLearnsOfAConversionsEarlyEndAtFloor3` showed it.

**Test.** `TestTheStatusLearnsOfAConversionsEarlyEnd`.
