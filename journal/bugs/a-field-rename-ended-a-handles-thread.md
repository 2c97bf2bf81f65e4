# A field's rename made a handle's thread unreadable

**Seen.** A tester of the clients re-keyed with `--field text=content`. A thread with a message of over 1,000,000 bytes then raised `KeyError` in Python and `TypeError` in TypeScript.

**Cause.** Both packages, and ADK's sessions, found their own fields by name.

**Fix.** They go by the record's key and the fields' order, [as the savers do](field-rename-ruins-conversations.md). The fields of ADK's and mem0's memories are still found by name, so `test_memories_outlast_a_re_key_of_their_own_field` is expected to fail.

**Test.** `test_threads_and_sessions_outlast_a_re_key_of_their_fields`, and "a thread is read as before once its fields have other names".
