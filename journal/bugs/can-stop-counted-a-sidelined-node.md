# `can-stop` counted a sidelined node

**Found by** a tester of replication and membership.

**How it showed.** A paused node returned while the control group was down, and so stayed sidelined. `can-stop` let its fellow go, and their shards stopped.

**Cause.** The node heard its leaders and seemed caught up. Nothing in the nodes' accounts was held against the map's sidelines.

**Fix.** Each node lists the neighbours that its own map sidelines among those on which no stop may rely. A settled order also counts, which covers nodes of the release.

**Test.** `TestANodeMayNotStopBesideASidelinedOne`.
