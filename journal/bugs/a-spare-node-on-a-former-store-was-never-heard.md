# A node without a replica was never heard on a former store at a new address

**Found by** the simulator, in seed 5000000002, once other fixes had changed that seed's course.

**How it showed.** A node that held nothing ran on a second directory, and came back on its first at a new address. It never joined again, and logged nothing.

**Cause.** A store that has been superseded is told so only by a neighbour, which knows that its successor is silent. This node had none.

**Fix.** For a node without a replica, the control group's leader does that, since it gets the check-ins.

**Test.** `TestANodeWithoutAReplicaReturnsOnAFormerStoreAtANewAddress`.
