# A re-key at the pace `max` had one node refuse calls

**Found by** a run on twelve machines. A node that had lost cores to its host refused 16,760 calls in the check.

**Cause and fix.** The check kept its extra cores while calls waited. Version 5 [mended that](../rekey-pace.md), but had not run so again.

**Not seen since,** under 20,000 calls a second on one machine. No call failed in a re-key of 3.8 million records and its rollback, nor in one of 0.7 million while one node had half a core.
The latter part of each pass ran at `max`. The check's pace allowed over ten times what it reached. These nodes have too few cores to give it extra ones.

**Test.** `.ci/spiral change`, also with `-busy-node`. Both runs missed only its goals of speed.
