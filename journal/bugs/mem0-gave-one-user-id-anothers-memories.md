# mem0 gave one user_id another's memories

**Seen.** A tester of the adapters gave one owner two `user_id`s. Each found the other's memories, and `delete_all` erased both.

**Cause.** The adapter took the `user_id` out of every filter, as if an owner had only one.

**Fix.** Every filter has it, and a call by id checks it. `delete_all` erases the keys of its scope, messages and entities too, until it finds none.

**Tried or weighed first.** A namespace for each `user_id` would hide what released packages stored.
The first fix kept one erase of the namespace if it saw no other `user_id`. But the first `add` of another could fall between that look and the erase.

**Cost.** Every search has a filter, and `delete_all` reads the collection twice and makes an erase for each record.

**Later.** This fix [lost memories in a re-key](mem0-lost-its-memories-in-a-re-key.md), and [its delete could run for ever](mem0s-delete-by-keys-never-ended.md).

**Test.** `test_a_user_id_never_gets_or_erases_anothers_memory` and `test_a_delete_by_a_scope_takes_its_messages_too`.
