# The drill took a killed worker's renewal for a deadline that nothing gave

**Found by** the drill with all faults under the race detector, seed 30107. It was a false alarm.

**How it showed.** A page of one owner's records had been renewed at a moment when no recorded call renewed. A worker was killed 11 ms later.

**Cause.** A worker records a write before it sends it, in case it dies, but not a read that renews. That this read was under way is inferred from the times.

**Fix.** It records both. The checker is unchanged. At first such a read never ended, and a reviewer showed that it then excused any later deadline; now it ends with its worker.

**Test.** `TestARenewalIsRecordedBeforeItIsSent` and `TestARenewalOfAKilledWorkerEndsWithIt`.
