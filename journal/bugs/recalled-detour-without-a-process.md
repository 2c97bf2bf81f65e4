# Once a peer had restarted, a former machine displaced a moved founder after a short pause

**How it showed.** A tester of membership found it on real processes. Founder 3 had moved, and node 1 was restarted. Later node 2 died, 3's former machine started, and the real node 3 paused for 2.5 s.
Nothing was served until node 2 returned. No data was lost.

**Cause.** A detour that is recalled at a start has no process, and only a hail named one. After a quick restart node 3 never hails, so node 1 never noted that it heard it, and
[the 5 s guard](founder-back-at-its-listed-address.md) ran from node 1's start. Node 1 also erased the stored detour, so a second restart had no guard.

**Fix.** The first process whose mail counts with the recalled generation is the detour's. A hail from the detour's address still replaces it.

**Cost.** None was measured. A founder that is back at its listed address and never hails keeps its stored detour, which can delay a later rejoin of it by the guard's 5 s (by reading).

**Test.** `TestAFormerMachineDisplacesNoFounderAtAPeerThatHasRestarted` in `internal/node`.
