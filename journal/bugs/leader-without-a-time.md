# A node without an agreed time led shards that it could not serve

**How it showed.** A tester of membership killed one of three nodes, and restarted another with a wrong clock. The third kept its agreed time, yet only 10 to 12 of 16 owners
were served. With TLS and a clock that was three days behind, none was.

**Cause.** Nothing looked at the clock before a handover, so the preferred leader got its shards back. With TLS it also held its peer for undated, since
that certificate was from its future, and dropped Raft's mail.

**Fix.** A voter without a time tells its leader that it would not take over. It still campaigns, since it may have the only log that can win, and then hands over to a follower
that has had a time for 1 s. A node's certificate that neither the machine's clock nor the store shows to have expired is good before the first agreed time.

**Cost.** If no follower has a time, as during a step of the clocks, a planned stop hands nothing over. Those followers could serve nothing.

**What is left.** With TLS, a clock that is past the last date. To that node its one peer looks like the holder of an expired certificate, and
[taking such a peer's entries](expired-certificate-before-a-time.md) would be worse than waiting for the third node. Those are two faults among three nodes, so it is listed as a limit. See `TestANodeWhoseClockIsPastTheCertificatesCountsAsDown`.

**Tests.** `TestANodeWithoutATimeKeepsNoShardFromOneThatHasIt` in `internal/node`, and `TestDatesAreJudgedByTheAgreedTime` in `internal/io/certs`.
