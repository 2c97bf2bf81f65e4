# A bad sector in the newest log passed for a torn tail

**How it showed.** A lone node confirmed 222 puts and an erase. One early block of its newest commit log was zeroed. It started without a word,
lacked the 200 later writes, and served the erased record.

**Cause.** After a bad frame, recovery looked for one sound frame, at the place that the bad frame's own length named. Most frames are
shorter than a sector, so real damage takes that length, or the next frame, with it. `TestDamageIsNoticed` accepted any prefix of the commits.

**Fix.** Recovery looks for a sound frame at every later byte, and the store is corrupt if there is one. That cannot mistake a power loss
for damage, in whatever order the sectors reached the disk: only one frame is ever being written, no file is used again, and a checksum
covers the frame's position. A candidate is parsed before it is summed, since small numbers in a torn frame often look like lengths.
A client that guessed the log's position could forge a frame inside a value, and a power loss during that very write would then pass for damage.
Clients that lie are outside the fault model, and a secret in the checksum would change the log's form.

Damage that reaches the end of the log, or a newest file that is gone, still looks like an old copy. But a valid witness that disagrees
with the store shows it. A sole voter then stops, since nobody can bring the writes back. Any other node logs it, and catches up.
Each start draws a new count, so the two cannot be ordered, and any disagreement counts. A store that has lost its only file looks new, so
the node cannot excuse empty stores. The server instead voids the witness when it finds the store's folder empty.

A bad checksum in a segment ended the scan that met it, and was reported only when that closed. It now fails the whole store at once.

**Cost.** A start after a crash reads the rest of the newest file into memory, as a rule 512 KiB of zeros. To put a lone node back on an older
copy of its directory, an operator must delete the witness.

**Tests.** `TestASoleVoterThatIsBehindItsWitnessDoesNotOpen`, `TestALoneNodeThatHasLostItsLatestWritesStops`, `TestDamageBeforeASoundFrameIsNoTornTail`, `TestALastFrameMayBeTornInAnyOrder`, `TestADamagedSegmentStopsTheStoreBeforeItsReaderCloses`.
`TestDamageIsNoticed` now demands the exact number of commits. That alone did not fail on the old code, as its single bits seldom hit
a length, so it also damages long runs.
