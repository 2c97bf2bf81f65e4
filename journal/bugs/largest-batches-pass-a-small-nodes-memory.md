# The largest batches take a small node past its memory

**Open.**

**Found by** a reader of the documents, which called it a limit. Under a flood of batches of 7 MB, nodes of 128 MB reached 141 to 164, with about 33 of the binary's own pages.
Nodes of 256 MB reached 253, and those of 1,024 reached 641.

**Cause.** No bound is missing. Each stage must admit one request of any size, and each has a copy: the socket, the entry, the commit log, the mail, the batch and the tail. A follower takes one from each leader at once.
That is more than the 60 MB of such a node's heap.

**Tried.** A fixed threshold for `malloc` to map large blocks changed nothing, since the excess is in Go's heap. Dropping the command line's parser gave too little.
A smaller limit on requests at small nodes would refuse batches that the release saves, and a leader does not know its followers' memory. The fix is to share the bytes between the stages.

**Tried later, and dropped.** First, three buffers grew in one step, and a call of over 4 MB that would find no room was refused unread. Then a large frame also waited for a collection, if 16 copies would pass the limit.
These are three nodes' peaks in MB under batches of eight puts of 1 MB, in runs of 10 to 15 s on a busy machine. None kept within the limit, and at 128 MB the live heap alone reached 94.

| `--memory-mb` | Before | The first two | With the wait | And a fixed threshold for `malloc` |
|---|---|---|---|---|
| 128 | 148 to 176 | 157 to 166 | 154 to 166 | |
| 256 | | 278 to 328 | 231 to 264 | 262 to 352 |
| 512 | | 533 to 563 | 492 to 532 | 444 to 505 |

At 512 MB about a third of the live heap was Pebble's, which flushed and compacted blocks of megabytes.

**Test.** `TestTheLargestBatchesKeepWithinASmallNodesMemory` is expected to fail.
