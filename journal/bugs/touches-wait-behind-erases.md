# A batch of touches waited behind 675 calls of erases

**Found by** the simulator, whose bound of 128 was then raised for that pair.

**Cause.** A touch takes 8 KiB of the log's gate, in case its row is that large. It also had to earn its turn by that cost, nine times that of an erase.

**Fix.** It still holds that reserve, and others are credited for it. But it earns its turn only by what it is sure to cost.

**Not chosen.** To let any class go after 64 turns of others would give one tenant's large batches most of the log.

**Test.** The simulator's flood, whose bound is 128 for every class again.
