# A guard lost track of a name that was rolled back

**Found by** a tester of the core. A run read `journal/1`, that re-key was rolled back, and the next called the item `diary/1`. Another erased it, and the run's guarded put saved it again.
The same followed a re-key of some owners' items, once those owners were renamed.

**Cause.** The guard looked for erases under the names that a walk from the read name gives. That walk goes back to `notes/1`, and never on from there.

**Fix.** From store floor 6 it also walks from the name that the read one resolves to. A read by a retired name so counts twice towards the guard's limit.
**It is open at floor 5,** whose entries must apply as they did. The leader could refuse the put there; there was no time to try that, or to look for the same mistake in imports.

**Tests:** `test_guards.py`.
