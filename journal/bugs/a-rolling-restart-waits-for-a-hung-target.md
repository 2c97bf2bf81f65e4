# A rolling restart waits for a hung target (open)

**Found by** a tester of the fix that has a node [look at its target before it serves](a-replaced-node-serves-after-its-restart.md).

**How it showed.** Beside a bucket that answered nothing, three nodes were restarted in turn, each as soon as `can-stop` passed. No call failed, but the slowest put took about 5 s. With the release of store version 7 it took 0.01 s. With 7 s between the restarts it took 1.8 s.

**Cause.** A node that awaits its first look refuses calls and is not ready, but its replicas keep up. So `can-stop` passes for the next node, which hands it shards.

**Why it is open.** No fix has been built. `can-stop` should count such a node as not up, and a leader should pass over it. To undo the first look would let replaced nodes serve erased memories again, which is worse.

**Test.** `test_a_rolling_restart_beside_a_hung_target_holds_up_no_get`, which is expected to fail.
