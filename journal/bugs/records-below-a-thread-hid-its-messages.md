# Records below a thread hid its messages

**Seen.** A tester of the clients kept one thread below another. `messages(10)` of the upper one gave nothing, and so did `pop`, in both packages.

**Cause.** The read counted every key of 12 characters as a message, and dropped those of lower namespaces only afterwards.

**Fix.** It counts only the thread's own.

**Test.** `test_records_below_a_thread_hide_none_of_its_messages`, and its twin in TypeScript.
