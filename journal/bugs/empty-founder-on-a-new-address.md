# A founder with an empty disk and a new address waited in silence, and blamed the clocks

**How it showed.** A tester of membership started one on real processes. It never rejoined, logged nothing, and its status said to check the clocks.

**Cause.** An empty founder has no cluster id, so its hails are dropped. The advice to use `--join` needed a hail to reach it. Any node without an agreed time blamed the clocks.

**Fix.** After 10 s without a peer's mail, an empty founder logs that it needs `--join` if its cluster already runs. A node that hears nobody says so in its status. The docs have the case.

**What it does not do.** With `--peers` the node is still found only once the other founders' lists name it. A hail without the cluster's id may be
[another cluster's](member-not-found.md).

**Cost.** One needless warning if the first founder of a new cluster is alone for 10 s.

**Test.** `TestAFounderOnAnEmptyDiskAndANewAddressSaysWhatToDo` in `internal/node`.
