# An unfinished `declare-lost` blocked every later one

**How it showed.** A declaration of node 2 reached one node with its list, and node 2 returned. Long afterwards node 3 died and node 1 rebooted.
`declare-lost 3` was refused, since nodes 2 and 3 "would be lost", and no node served. Nothing had shown the list.

**Cause.** Every listed node counted as lost, and nothing took one off.

**Fix.** The last step names its ballot, and a node that has promised a later one refuses it. So once all nodes have promised and none has barred a listed node,
none ever will, and it is dropped if it answers. The next declaration does that without its own subject's promise, and so does a repeat. `lethe node status` shows the list.

**Cost.** A rival's promise can make a declaration end with `outcome_unknown`. A node is dropped only while all the others answer and run store version 4.

**Tests.** `TestAnUnfinishedDeclarationOfANodeThatReturnedBlocksNoOther`, `TestARepeatWithdrawsTheDeclarationOfANodeThatReturned`, and
`TestRivalDeclarationsNeverEndAMajority` for the races.
