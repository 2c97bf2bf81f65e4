# On a busy machine, garbage took a node past its memory

**How it showed.** Three of our own tests failed now and then in CI, even after [more slack](no-slack-under-the-memory-limit.md): 268 and 285 MB at nodes of 256, and up to 139 at one of 128.

**Causes.** It was garbage, and no leak or missing budget: of the 95 MB in a returning node's heap, about 20 were in use.

- Go stops slowing those who allocate, and stops giving memory back, once collections have taken half of the CPU. It counts a quarter of all processors for as long as a collection lasts,
  and leaves the idle ones out of the total. With 32 mostly idle processors and threads that wait for a core, that is soon so. One collection with a goal of 16 MB ended at 73.
- 128 MB were divided to 128 with the heap just at its limit: 36 of the binary's pages, 72 of heap, 17 of Pebble's and 3 of threads.
- To catch up on 450 MB a node allocated 6.5 GB. Small commits came between the large ones, so the store dropped its buffers and grew them anew each time.

**Fix.** `brake.Wait` comes before a call, a background job, and a large mail, commit or reply. While the heap is a sixteenth past its limit, it waits for one collection that gives memory back,
for at most 1 s. What that collection cannot free causes no other until it has grown by a quarter. The program is counted as 48 MB, also in a node of 128. Pebble's batches are made at their full size,
and a buffer outlasts 128 small uses, which leaves 2.9 GB of garbage.

**Result.** Peaks in MB over ten runs each, on three cores with 9 or 10 busy loops, and `GOMAXPROCS=32` (of the third test's nodes, only the returning one).

| Test | Limit | Before | After |
|---|---|---|---|
| Stalled clients: the node | 256 | 209 to 318 | 199 to 221 |
| Whole frames | 256 | 165 to 224 | 155 to 196 |
| The returning node, five tests at once | 140 | 134 to 146, where the test stopped 7 times | 112 to 116 |

**What failed.** The brake at the sockets alone left a returning node at 136 to 138 MB, and with commits too at 135 to 138. It needed the smaller heap as well.
With both, but with all the garbage, a starved node was so slow that 5 of 10 runs passed the test's 90 s. A first form of the smaller heap also took from nodes of 96 MB, which had too little already.

**Cost.** The owners' share is 10 MB in place of 17 at `--memory-mb 128`, and 4 MB less at 256; at 96 it is 10 in place of 6. A process past its limit pauses, mostly for 0.1 to 0.3 s when starved.
Under large writes the kept buffers add about 13 MB to a leader of 128 MB. The speed of an unstarved node was not measured.

**Tests.** Those of `internal/io/brake`, `TestAKeeperOutlastsAFewSmallUses` and `TestANodeAtItsHeapsLimitIsWithinItsMemory`. On real processes `TestStalledClientsAreInNobodysWay`,
`TestNoCrowdOfStalledCallersTakesAProcessPastItsMemory` and `TestAReturningNodeKeepsWithinItsMemory`, which now also logs its peaks.
