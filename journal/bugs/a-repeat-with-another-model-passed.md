# A repeat with another model passed

**Found by** a tester of re-keys, erases and search.

**How it showed.** A put with another `embedding_model` under a used idempotency key got the first result, and not `conflict`.

**Cause.** The fingerprint left out the model, so that a retry could cross the raise to store floor 7.

**Fix.** From floor 8, half of the fingerprint takes in the models of the caller's own embeddings. Its lowest bit says so, and the other half is as before.
If only one of two attempts has the new form, the shard compares that half. A wholly new fingerprint would give `conflict` to a retry across the raise, whose write has applied.

**Tests.** `test_another_model_under_a_used_idempotency_key_is_a_conflict` and `TestARepeatMustNameTheSameModelIfBothAttemptsSayWhich`.
