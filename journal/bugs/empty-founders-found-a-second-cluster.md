# Founders with empty disks found a second cluster

**Found by** a tester of the core.

**How it showed.** The founders' zone came back with empty disks, one in each group. They founded a new cluster within a second, and their gateways called live memories missing. With TLS that cluster has no keys, and the zone just stays out.

**Cause.** An empty founder takes the control group's voters from `--peers`, and logs a genesis once they have answered each other. The running cluster's mail is a stranger's, and is dropped.

**Fix.** An empty founder listens for 2 s before it takes part in a founding, and for as long as any cluster's mail is addressed to it (`node/peers/founding.go`). Its log says how to join.
It holds back the first round of the rejoin, and not the genesis: a control replica that had ended that round would pass for current when the node is started with `--join`.
The control group's leader hails silent members every 400 ms, where it was 2 s, so that the wait is short.

**What failed first.** Three waiting founders were started with `--join` together, as their logs advised. They answered each other before any had the map, and one then took its empty control log for current, and panicked.
So a node that has joined takes no step of a founding at all.

**Left open.** Founders that hear nothing, as in a cut or after their removal, have the disks, the commands and the mail of a new cluster. No rule can found the one and not the other.
A tester also got a second cluster, in two runs of two, from drained founders that came back at once beside nodes of `8f6e57b7`, whose first hail can take 3.5 s.
Only a word of the operator's, given once, could tell them apart, and that would stop every released install script. Nor does a founder join by itself: the mail may be a stranger's, at a reused address.

**Cost.** A cluster of several nodes is founded up to 2 s later. A cluster for a restore is not founded at the former addresses until the survivors are stopped, which was the first step already.

**Tests.** `TestFoundersWithEmptyDisksFoundNoSecondCluster`, `TestEmptiedFoundersThatJoinTakeNoAnswerOfEachOtherForTheClusters`, and `test_founders_with_empty_disks_found_no_second_cluster` on real nodes. `TestFoundersThatAreCutOffFoundNoSecondCluster` is expected to fail.
