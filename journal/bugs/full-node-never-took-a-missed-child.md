# A full node that sat out a split never took the children

**How it showed.** A tester of the core had one of three nodes sit below its floor while the shard split, and then gave it 45 MB for 4 MB of data. A minute after the kill of another node, 58 to 60 of 80 owners got `unavailable`.

**Cause.** It passed the split by a snapshot, so its children were empty, and an empty replica got only spare room, of which a full node has none.
The tester also suspected a second way, which a test then showed: the node sits out of the parent, which can do without it, while a child that has moved since cannot.

**Fix.** An empty voter gets the room of any other while its shard needs it. Otherwise it still waits, since its snapshot replaces nothing, and could take the node below its floor.
And a parent is spared only if the shards that it has yet to give up are. To know that, a node also sends heartbeats to their voters.

**Tests.** `node.TestAFullNodeTakesAChildThatNeedsIt` and `TestNoNodeSitsOutOfAParentWhoseChildNeedsIt`.
