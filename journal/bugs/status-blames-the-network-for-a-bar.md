# After an unfinished `declare-lost`, the status said to check the network

**How it showed.** A tester of membership had a declaration reach one node only, and started its subject again. The status said that the two get no answers from each other, and to check the network.

**Cause.** A node ignores the mail of one that it has barred, which then reports it as unreached. The control group's leader knew of the bar, but the status did not have it.

**Fix.** A node's status lists the bars that the cluster has not confirmed (`barred`). The finding names the declaration and what ends it, and such a pair is no cut link.

**Cost.** One more optional field in the status.

**Test.** `TestTheStatusBlamesNoNetworkForAnUnfinishedDeclaration` in `internal/node`.
