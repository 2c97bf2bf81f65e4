# Repairs and drains waited for the one full node

**Found by** a tester of the core.

**How it showed.** One node of five was full, and another was killed or drained. After 120 s two shards still waited for their moves to the full node, though others had over 800 MB free.

**Cause.** Nodes report a full disk, but the plan was never told.

**Fix.** A full node is the last choice for a repair, also behind nodes in a crowded zone, and no choice for balance or for spreading over zones. A full newcomer gives way to a node with room.
The plan still does not know whether a shard fits on a node that is not full.

**Tests.** `internal/control/placement/full_test.go`.
