# An expired node certificate counted at a node that had no time yet

**Since then.** Store version 5 fixed the rest: a starting node trusts its clock if its own certificate fits it. The test passes. That caused [another bug](clock-between-two-certificates.md).

**How it showed.** In review of [the fix for a wrong clock](wrong-clock-with-tls.md), and then in tests. Until a node had an agreed time, it answered the check-ins of a peer
whose certificate had expired at any time, took its map, and stopped at its word. That peer could also answer for most of the clocks, and so make its certificate valid again.
The released binary refused it everything.

**Cause.** The handshake left the dates aside, and the mail that passed included the map, which a node needs to know whose clocks to ask.

**Fix.**

- A handshake refuses a certificate that has expired both by the machine's clock and by a time that has surely passed: the latest that the node's shards have logged,
  or the first date of its own certificate. One wrong clock moves neither of those.
- From any other undated peer, check-ins, briefings and "barred" are dropped. Of a briefing the node takes only the addresses of members that it has never heard of.
- While it has undated peers, a node compares its clock with those that answer it. So it finds the time on an empty disk, and after all its peers were replaced.

**Cost.** A removed node whose clock is outside the certificate's dates is ignored, but runs until it is stopped.

**What cannot be closed.** A certificate that expired after the node's last entry. Two peers with it who say that it is earlier look the same whether they lie or the node's
clock is ahead, and in the second case the node must believe them. Nodes that lie are outside the fault model. `TestACertificateThatExpiredWhileTheNodeWasDownStaysExpired` showed it.

**Options that failed.**

- To drop the map's mail and no more. A node with a wild clock and an empty disk then never got a time.
- To refuse in the handshake whatever has expired by the machine's clock alone. The marked test then passed, but on real processes one clock that was years ahead kept
  the cluster from answering for the 90 s that `TestANodeWithAClockYearsAheadRejoinsAndAnExpiredOneDoesNot` waits.

**Tests.** `internal/node/undated_test.go`, `TestALoneNodeKnowsFromItsStoreWhatHasExpired` and `TestWithoutATimeOnlyWhatHasSurelyExpiredIsRefused` in `internal/io/certs`.
