# A node sat out for a peer that was behind

A tester of the [disk floor](../disk-floor.md) found it. One node had no room for a snapshot, and so stayed behind. A second fell below its floor with less free space, and sat out.
The shards then served nothing, though all went on if the first node was stopped.

Any peer that was heard and had more room counted towards the majority. One that reports a lag of 2 s no longer does.
The cost is that a node near its floor counts as needed while a peer catches up, so puts in its shards are refused for that long.

`TestNoNodeSitsOutForAPeerThatCannotCatchUp` shows it.
