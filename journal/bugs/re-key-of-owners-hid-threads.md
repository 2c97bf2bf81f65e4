# A re-key of owners hid the checkpointer's threads

**Found by** a tester of the fixes to re-keys.

**How it showed.** Under the template `{tenant}/{user}/*`, `acme:{id}` went to `globex:{id}` with no collision. A run on `globex/ana/trip` then began from an empty state.

**Cause.** The check for [hidden items](re-key-of-owners-hid-items.md) compared whole labels, but the checkpointer keeps all parts of a thread's id in one.

**Fix.** The check also splits each label at its slashes. Such a thread is a collision until its label is re-keyed.

**Cost.** Any other app whose label spells its owner in that way must re-key it first too.

**Test.** `shard.TestAnOwnerIsNotRenamedWhileAThreadsIDSpellsItsParts`.
