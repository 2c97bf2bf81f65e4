# Replies that waited took a node past its memory

**Found by** a reader of the documents, which called it a limit. With 256 callers of a batch that erases a key and gets 7 MB, a node of 256 MB reached 405.

**Causes.** Lanes bound the replies that are being made. But a batch's reply then waits, as for older replies to lapse, and nothing counted it. Nor did anything count that of a read which waits for its renewal.
And a batch's short reads had no lane, so all that one turn had applied ran at once, each with up to 2 MiB and Pebble's blocks.

**Fix.** Such a reply takes room at a gate until it is sent. Without room it is dropped, and read again in its turn. A batch keeps its snapshot for that, so nothing is refused. Short reads beside writes have lanes, by the node's memory.

| | Peak, MB |
|---|---|
| Before | 405 |
| The gate | 320 |
| And the 32 lanes of disk reads. Each held megabytes outside Go's heap, and no setting of `malloc` helped. | 282 |
| The test, which has half the callers: before | 291, where it stopped |
| With the gate, and five lanes | 240; 239; 299, where it stopped |

**Cost.** Once the room is full, a reply is read twice, and waits. A batch's may lapse meanwhile, as in any lane, and its repeat then lacks the reads that it has changed.

**Traced later.** That third run passed the memory all the same. A batch that waited for a lane or for room kept its snapshot, and that kept the pages which it had loaded: 118 MB in one profile.
It now lets go of them. The busiest of three nodes of 128 MB peaked at 224 MB before, and at 106 after, in one run each.

**Tests.** `TestRepliesThatWaitShareABoundedRoom`. `TestBatchesThatReadAndWriteKeepWithinTheMemory` has 128 MB, with which it failed every time.
