# A long copy never ends under a slow leader

**Since then.** Store version 5 fixed it: [snapshots are fetched as files](../snapshot-files.md). The test passes.

**Found by** the promise check, seed 6022, as a lead: a learner's snapshot of 207 chunks took 107 s, while its shard changed leader four times. Only the test has shown a move that does not end.

**Cause.** A snapshot is one leader's state, so each new leader begins it anew (`node/snapshot.go`). From store floor 4, a preferred leader that is slow under load gives its shard away, gets it back after 5 minutes, and gives it away again (`replica/strain.go`).
A copy that takes over 5 minutes then never ends while that load lasts. For a shard of 512 MB, that is one below 1.7 MB/s. The shard is served meanwhile, and keeps its voters.

**A lead.** Give a shard back to its preferred leader only while no snapshot is under way. A copy that cannot end would then keep it from that leader.

**Test.** `TestALongCopyEndsThoughItsLeaderIsSlow` showed it. Without load its drain takes 6 minutes. With load it has not ended after 16, in which the leader has changed seven times.
