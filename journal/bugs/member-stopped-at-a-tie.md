# A node that knew its cluster did not start beside a stranger's address

**Found by** the author of the promise check.

**How it showed.** A joined node had `--join` with one address of its cluster, and one that another cluster had taken since. It exited at each of six restarts.

**Cause.** [A client refuses to start at a tie](stranger-among-the-nodes.md), since it cannot know which cluster is meant. A member does know, from `member.json`.

**Fix.** If the addresses together are refused, or lead to another cluster, a member tries each alone, for a share of its time.

**What failed.** At first a silent address used up that time. A tester of the fix showed that the node then ran, but never told its cluster of a new `--zone`.

**Cost.** A member whose `--join` has only a stranger and a silent address now starts with the contacts that it has stored, as it does when all are silent.

**Test.** `TestAMemberKnowsItsClusterAmongStrangers`.
