# The drain of a node that was down said that it held nothing

**How it showed.** A tester who worked as an operator drained a stopped node. The command said that it "holds nothing", while its disk had its memories and it owed four purges.

**Cause.** The command took a node that does not answer for an empty one.

**Fix.** While the node owes purges, the drain says that its disk may still hold rows, and what to do, as `lethe node remove` does.

**Test.** `TestADrainDoesNotCallASilentDiskEmpty`.
