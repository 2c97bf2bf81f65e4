# A missed split hung the rise from an old floor

**How it showed.** A tester of mixed versions stopped three nodes of version 5 one after another, and a shard split after the first had stopped. All three then started on version 7.
No group ever got a leader. Nodes 2 and 3 said that they waited for node 1, which was up and waited for nobody.

**Cause.** A node from below the window held all its replicas until each had the answers of all its peers. Node 1 had no replica of the child, and no map with it, so it could not answer for it.
It could learn of the child only from the parent's log or the control group, and its peers held both.

**Fix.** The hold exists so that going back costs nothing while a node is away. So it now waits for nodes: any mail from a binary in the window counts. Each group's own rejoin still waits for its answers.

**What failed first.** The first test passed without the fix, because it waited until the map showed the child. The nodes must stop between the split and that map.

**Cost.** None.

**Test.** `TestAnUpgradeEndsThoughANodeHasMissedASplit`.
