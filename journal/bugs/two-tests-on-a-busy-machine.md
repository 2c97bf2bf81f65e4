# Two tests failed on a busy machine

**Found by** full runs of CI beside other work, once each.

| Test | Cause | Fix |
|---|---|---|
| `TestMailLeavesAtOnceAndWaitsInOrderForRoom` had its connection reset. | The kernel ends a connection whose window stays shut for 4 s, as the transport asks. A pause of 8 s before the test's read gives the same error each time. | The test lifts that limit from its socket, and then passes with the pause. |
| `TestSameDirBringsDataBack` found its port taken. | It ends its cluster, which frees the ports for any other test's. This is by reading. | It takes the first of the three nodes' ports that is still free. |
