# A learner was elected, and its group's move never ended

**How it showed.** One harsh seed in about 7,000 made no progress. A shard served, but its move stood still.

**Cause.** A voter began to campaign, and learned from a peer that it had become the learner before its votes came. Raft counts the votes of
a candidate that is no voter any more. As the leader it could not drop itself, and it would hand over only to one of the move's final voters,
none of which had joined yet.

**Fix.** A replica that is no voter takes no votes. The voters elect another once their wait for that election is over.

**Cost.** None beyond that wait.

**Test.** `TestCandidateThatHasBecomeTheLearnerIsNotElected` in `internal/raft/replica`.
