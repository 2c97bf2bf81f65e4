# mem0's delete by keys never ended, and left derived memories

**Seen.** A tester of the adapters' fixes ran `delete_all` beside three writers. It took 12 s, until they stopped, where the release took 0.05 s. `reset` also left a profile that was derived from an expired memory.

**Cause.** Both had gone from one erase of the namespace to erases by key, repeated until a list was empty. A list shows no expired key.

**Fix.** An owner's only `user_id` gets one erase again. It first puts a notice, and then looks for others. Each insert checks that notice, so another's first add is either seen or waits. If there are others, or the put fails, it goes by keys, and raises `ConflictError` after 50 passes.

**Tried or weighed first.** A look without the notice loses the add that falls between the look and the erase. To end the passes in silence could leave a memory that an add drew from an erased one.

**Cost.** Each insert has one more check. If the eraser dies, other `user_id`s cannot add for 60 s.

**Test.** `test_a_delete_ends_beside_steady_adds`, `test_a_reset_takes_what_was_derived_from_an_expired_memory` and `test_a_reset_spares_the_first_add_of_another_user_id`.
