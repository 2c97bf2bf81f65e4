# A bad key of escorts

**Found by** a tester of the fixes to repairs.

**How it showed.** With junk in the key of [escorts](../escorts.md), 240 moves were confirmed, and a restore without increments had none of their memories.

**Cause.** Nothing replaced the key, so all escorts stayed behind until the next backup.

**Fix.** The next shipment replaces it, by way of a placeholder, so that the fence holds. `TestADamagedKeyOfEscortsIsReplaced` shows it.

**Open.**

- What the damaged key has sealed is lost, and a restore does not say so: `TestARestoreHasAMoveThoughTheKeyOfItsEscortIsDamaged`. It would take a second copy of the key.
- If S3 answers 500 for the key alone, its library's retries make 39 of 40 erases miss their 3 s: `TestErasesAreInTimeThoughReadsOfTheEscortsKeyFailSlowly`.
  A leader could remember that and send no escorts for a while. But a passing failure would then tear moves, and a late erase loses nothing.
