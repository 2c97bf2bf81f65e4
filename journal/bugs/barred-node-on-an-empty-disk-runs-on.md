# A barred node on an empty disk was never turned away

**How it showed.** A simulated node lost its disk and was declared lost. It then asked its peers for the map for ever, and never exited.

**Cause.** Peers follow no news of a barred node, so their mail to it began with what its last process had told them. The new process took that mail for stale, and dropped the word that it was barred.

**Fix.** That word counts whatever the mail begins with. A node is barred for ever, so it cannot be stale. It costs nothing.

**Test.** `TestALostNodeOnAnEmptyDiskIsTurnedAway` in `internal/node`.

**Found by.** Work on the fix for addresses.
