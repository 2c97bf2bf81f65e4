# With an S3 target, one wild clock stops its shards' erases

**Found by** a tester of the operator's tools. One node of three ran 20 minutes ahead, and the store refused its requests. No erase of its shards was confirmed, no backup completed, and the status said `go`.

**Cause.** Requests are signed with the machine's clock, and a leader that alone cannot use the target never gives way.

**Tried.** Signing each request anew with the agreed time was written, but no run against a real store ended, so it was left out.
So was a `wait` in the status that went by the words of the shards' reports.

**Fix.** After a failure at the target, a node writes a probe there each second, and asks its neighbours to do so. If theirs succeed for 3 s and its own do not, it leads nothing.
Its own failure alone would not do: in an outage of the target, no node would then take over a shard.

**Cost.** While the target fails, each node tries a few more calls a second. Nodes of store version 5 answer no probe.

**Before a target is set,** peers do not know it, so setting it and the check of a restore still failed if they fell to such a node. Now the control group's leader first tries a read and a write there. If that fails too, it asks the other voters to try, and gives way if a quorum can.
To give way at any failure would have changed the leader for each mistyped path. Nodes of store version 7 do not answer, so beside them the refusal comes as before, 30 s later.
On S3 that fix at first did nothing, as a tester of it found: the voters' trial was the bucket's whole check, whose races take over 3 s on SeaweedFS. It is now one write, and may take 30 s, since a new SeaweedFS took 13 to 19 s for one of its first.

**Tests.** `TestANodeThatAloneCannotUseTheTargetStopsNothing` and `TestNoLeaderGivesWayIfNoNodeCanUseTheTarget`.
`TestATargetIsSetThoughOneNodeCannotUseIt`, `TestATargetThatNoNodeCanUseIsRefusedAtOnce`, `TestATrialStagesNoRace` and `test_a_target_is_set_and_restored_though_one_node_cannot_use_it`.
