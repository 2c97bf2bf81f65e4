# A rolling restart waits for a hung target

**Found by** a tester of the fix that has a node [look at its target before it serves](a-replaced-node-serves-after-its-restart.md).

**How it showed.** Beside a bucket that answered nothing, three nodes were restarted in turn, each as soon as `can-stop` passed. No call failed, but the slowest put took about 5 s. With the release of store version 7 it took 0.01 s. With 7 s between the restarts it took 1.8 s.

**Cause.** A node that awaits its first look refuses calls and is not ready, but its replicas keep up. So `can-stop` passes for the next node, which hands it shards.

**Fix.** Such a node is treated like one without an agreed time, which can serve nothing either: it offers to lead nothing, and hands on what it wins.
It also reports its replicas as behind, so `can-stop` waits for it, and so does that of an older binary.

**Cost.** Beside a hung target, each step of a rolling restart takes 5 s.

**Test.** `TestANodeTakesNoShardAndLetsNoPeerStopBeforeItsFirstLook`. It replaces a case on real nodes that judged by elapsed time.
