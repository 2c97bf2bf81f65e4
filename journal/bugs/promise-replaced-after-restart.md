# A child that was born again broke its promise

**How it showed.** A node applied a split, promised the child's second leader, and was killed before the split was synced. It applied
the split again, and at once voted for the node that had logged it. Two leaders served, and a get missed a confirmed put.

**Cause.** A restarted replica refuses every candidate for a second, since it does not know whom it has promised. That was kept as an
ordinary promise, so the next promise replaced it: here the one that a newborn child makes to its parent's leader.

**Fix.** The forgotten promise has a time of its own, `forgotUntil`, which nothing replaces. A special case in `Inherit` would have passed
the test, but a heartbeat from the leader of an earlier, synced term replaced the promise in the same way, and `CampaignNow` wiped it.

**Cost.** For its first second, a restarted replica does not vote even for the leader that it follows, unless that is in a handover.

**Test.** `TestChildThatIsBornAgainKeepsItsPromise` in `internal/node`.
