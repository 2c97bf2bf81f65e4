# An owner's erase closes the owner

**Problem.** A guard stops a run that has read before an erase. A worker's queue, a second graph and a stock client's late retry all got past it,
since each sends what a returning user would. Patching one more way of handing work on never ended that.

| Option | Outcome |
|---|---|
| Close for a set time, as `ca2e42d8` did | It leaves the same bugs, with another number. |
| Every write needs an epoch from after the erase | A second graph reads a fresh one, and stock clients have none. |
| Close until somebody reopens | Chosen. The reopening is the program's word that older work has ended. "Clear my memory" gets a call of its own. |

**The mark** is one bit in the owner's erase state. So it follows the place through re-keys and splits, and holds no name. A backup has an item for it.
The erase's note carries the closing, and a reopening has a note whose arrival its answer awaits. In a restore, the last such note beats the backup.

**The wire.** A sender cannot know on which side of the fence its erase will apply.

| Option | Outcome |
|---|---|
| A new flag, sent once the session knows of floor 7 | An erase just after the raise would close nobody. |
| Version 6's form closes, and a new flag clears | A clearing just after the raise would close its owner. |
| A word in the key, which version 6 logs and ignores for an owner's erase | Chosen. The shard's fence decides. |

The word is left out of the fingerprint, so that a retry may cross between gateways of both versions. The remembered result tells a closing from a clearing under one key.
Its one effect at floor 6: an erase may get `unavailable` while a re-key into keys of the root namespace is being prepared.

**The order of refusals.** `stale_epoch` comes before `owner_closed`, so a program that catches it around a run keeps working.

**`found`** is decided as the erase applies, and remembered, so that a retry agrees. The search stops after 1,024 dead rows, and then reports nothing instead of a guess.

**What remains.** An open owner must take new writes, and an unguarded old write has the bytes of a new one. So clearings and narrower erases still rest on guards.
