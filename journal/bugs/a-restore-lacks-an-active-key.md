# A restore lacks a key that was called active

**Found by** a tester of the operator's tools.

**How it showed.** A key that was made while the target was away was `active`, and worked. After a restore it got 401, and the result said nothing.

**Cause.** `keyStatus` waits for the target only after a revocation.

**Fix.** A new key is `waiting` until the target has it, though it works at once.

**Cost.** Making a key waits for the target, for 8 s at most.

**Test.** `test_a_key_is_active_only_once_a_restore_would_have_it`.
