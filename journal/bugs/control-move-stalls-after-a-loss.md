# A node waited for good to join the control group

**Found by** the simulator, seed 8505591, at commit `1042d42`.

**How it showed.** The control group of nodes 1, 2 and 4 was ordered to take in 3 and 5. Nodes 4 and 5 were then drained, and node 3, the learner, was declared lost.
Node 5, which had made its empty replica, never got an entry. The group went on with its three voters, and no answer was wrong.

**Cause.** The planner wanted three voters again, but only two nodes stayed. It then lets those that cannot be replaced keep their places, and it counted
all five places of the move. So the lost node kept its place, and the move waited for it until another node joined or was undrained.

**Fix.** In `placement/mend.go`, places that the group was only to grow by lapse. The move is called off, and the group keeps three voters. No cost, and no entry changes.

**Test.** `TestTheControlGroupGivesUpGrowingWhenTooFewNodesStay`. The seed passes too.
