# A confined key is refused for new owners under a reused prefix (open)

**How it showed.** On version 2, re-key `acme:{id}` to `globex:{id}` and roll back, then re-key `initech:{id}` to `globex:{id}`. After the upgrade, a key for `globex:` cannot put, touch, erase or import, even for a new owner.
Imports get `forbidden`, and so do writes at store floor 3. At floors 2 and 4, writes get `unavailable` for 11 minutes.

**Found by.** The check of the promises, on real processes.

**Cause.** These refusals [hide a former holder's idempotency keys](guessed-idempotency-keys.md) and traces. They go by the re-keys' patterns, whether or not that holder ever existed.

**Not fixed.** To refuse only where a former holder exists would tell one tenant which owners the other has. A key for both prefixes is served.

**Tried.** The leader refused only while its shard remembered requests from a window before the upgrade. The new owner's put was served. But for those 11 minutes the log still asks the former place,
so a guess of the other tenant's idempotency key got `outcome_unknown`, and any other key was served. `TestSoonAfterANameIsReusedNoRepeatAppliesAndNoGuessIsAnswered` failed too.
To stop asking would change how entries apply below store floor 6. It was not kept.

**Beside it.** If an owner is erased and a re-key gives their name to another, a key for that name reaches the new holder. The runbook's advice for a collision led there, and now says to revoke the key.

**Test.** `TestAConfinedKeyWritesForANewOwnerUnderAReusedPrefixSoonAfterAnUpgrade` is expected to fail. The lasting refusal of writes has gone with floor 3.
