# An empty node could be removed though a drain needed it

**How it showed.** A tester who worked as an operator drained node 3 of four and then removed the empty node 4. Two nodes were left for three replicas.

**Cause.** Only a node that held replicas was checked against those that stay.

**Fix.** From store floor 6 an empty one is too, while a draining node holds any.

**Test.** `TestAnEmptyNodeStaysWhileADrainNeedsIt`.
