# One batch of touches took small nodes far past their memory

**Since then.** Store version 5 fixed it: [a touch leaves large values where they lie](../touches.md). The test passes.

**Found by** a tester of the promises, on real processes.

**How it showed.** One request of 2 KB touched 30 values of 1 MB. All three nodes went to about 170 MiB with `--memory-mb 64`, and to about 180 with 128. With 256 they kept within it.

**Cause,** not traced. A touch stores its whole record again, and one request always passes the budgets. An entry's work is bounded by 64 MiB on a node of any size, since replicas must agree on what applies.

**Leads.** A leader could refuse what is too much for its own memory, but a batch within the limits would then fail. Nodes could refuse a `--memory-mb` below 256, but small ones that work today would not start.

**Test.** `TestOneBatchOfTouchesFitsTheSmallestNode` in `.ci/faults` showed it.
