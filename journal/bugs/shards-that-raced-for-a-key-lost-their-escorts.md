# Shards that raced for a key lost their escorts

**Found by** a tester of the fixes to escorts.

**How it showed.** With no fault, 48 owners on 16 shards each moved a memory just after a backup to a folder. In 25 rounds, 46 runs of notes had no [escort](../escorts.md), and a restore lost a confirmed move.

**Cause.** The first erase after a backup makes the key. In a folder, each swap breaks off those that began before it. A shard tried twice, found only a placeholder, and went on without escorts.

**Fix.** It tries eight times. If the others are then still at it, the shipment fails, and goes again. The same 25 rounds then left none out, and the slowest took 0.5 s.

**Test.** `TestNoEscortStaysBehindWhileShardsRaceToMakeTheKey`.
