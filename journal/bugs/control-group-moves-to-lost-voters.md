# A move of the control group to lost voters never ended

**Found by** the simulator, with seed 263 at `ddc02ed3`. Later commits shifted the seeds, and so hid it.

**How it showed.** One of five nodes was silent, so the control group was ordered to shrink to nodes 1, 2 and 4. Then 1 and 2 lost their disks, and the silent node returned.
The group served on with three of its five voters, but its move stood for good.

**Cause.** Two rules waited for each other. A group drops no voter whom its majority needs, so it kept 3 and 5. The planner replaces one of the control group's voters at a time, so it kept 1 and 2 until the move should end.

**Fix.** In `placement/seats.go`, a move does not hold up the next order if most of its voters are gone. Shards have no such wait.

**Tried first.** Replacing only one of the two also passed the seed. But the group then dropped a live voter, rested on two of three, and had to copy itself back.

**Cost.** Such an order may have two newcomers, so that one zone briefly has half of the seats.

**Test.** `TestAMoveOfTheControlGroupToLostVotersIsReplaced`. With the fix, seed 263 passes at that commit.
