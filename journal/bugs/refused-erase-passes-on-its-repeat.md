# An erase that had been refused passed on its repeat

**Found by** a tester of the core. Our own proofs of erases had caused it; `0a752e6` logged this refusal.

**How it showed.** After a rollback, an erase of the emptied namespace got `conflict`. The app saved a record there. Then the erase came again under its key,
as a repeat or as a copy that had waited in a paused gateway, and destroyed that record.

**Cause.** The leader's proof refused the erase before it was logged, so nothing remembered the refusal.

**Fix.** The leader logs a put with an impossible lifetime under the erase's id. Every store version refuses and remembers that, so the fix works at every floor.
The leader turns that refusal back into the erase's code.

**Not taken.** An entry kind for refusals, which would have left floors 2 and 3 open. A put with an impossible `if_revision`, which a retired name refuses first, with another code.

**Cost.** One small entry for each refused erase. A repeat gets the code but not the first words, which may hold a name. From a leader with an older binary, it gets `invalid_request` about a lifetime.
At first a proof's `needs_floor` was left out, and a second tester showed the same loss with it at floor 2. So after a raise, that erase needs a new key.

**Test.** `TestARepeatOfARefusedEraseIsRefused`.
