# A clock between two certificates' last dates stopped a cluster after a power loss

**Fixed** in store version 7: [only that node stays out](../certificates.md).

**Found by** the developer of [the fix for expired certificates](expired-certificate-before-a-time.md), which caused it.

**How it shows.** A node has a newer certificate than its peers, and starts with its clock past theirs but not its own. It refuses them, and after a power loss they wait for its answer.

**Cause.** The node sees a valid certificate of its own, a clock that its store does not contradict, and peers with expired certificates who say that it is earlier.
It sees just the same if its clock is right, and the holder of a leaked and expired certificate poses as those peers. `TestACertificateThatExpiredWhileTheNodeWasDownStaysExpired` demands the refusal there.

**Weighed at first.** To let such peers compare clocks is the old hole: they outvote the node, and their certificate is valid again.
To let them only rejoin needs a connection to them that carries no other mail, and a third standing beside *undated*. The node would still count as down, and the case takes a renewal, a power loss and a clock that is off by just that much.

**Test.** `TestAClockPastOnlyThePeersCertificatesStopsNoCluster`.
