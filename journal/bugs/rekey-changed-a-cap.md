# A re-key ended memories at its start, or took a cap off

**Found by** a tester of the listed bugs, as two bugs.

**How it showed.** A re-key into a capped namespace ended 5 of 5 memories at its start. The dry run gave no sign, and the rollback did not help.
A re-key into a namespace to which a policy had followed its memories lifted the cap there.

**Cause.** The start was not held against the policies. A policy covers its own namespace whatever a name's past, and other names only by their past.

**Fix.** One rule: a start is refused if a policy caps a new name, and none caps its old name as tightly.
The leader tries the most general name of each area in which the policy's coverage may differ, on the code that the shards use. So each refusal has a real name behind it.

**Not taken.** Comparing namespaces alone would refuse moves within a policy, and the undoing of a re-key.

**Cost.** A policy that is meant for a new layout must be set after the re-key's start, or on both names. A policy in doubt is judged by today's rule, which may differ from its own.

**Tests.** `TestNoRekeyBringsMemoriesUnderATighterCap`, `TestNoRekeyMakesAHoleInAPolicyThatHasFollowedItsMemories`, `TestNoOwnerIsRenamedIntoAnothersPolicy` and `TestMemoriesMayMoveWithinAPolicyOutOfItAndBack`.
