# After about 30 re-keys of one kind, the next never started

**Found by** a tester of crashes and hangs.

**Cause.** A start asks, for each earlier re-key, whether that emptied its namespace. A re-key of `notes`, `k7:{id}` to `notes/k7` also fits `notes/k3`, so each doubles the areas that may be live. The proof's budget counted questions, and not the lengths of their answers.

**Fix.** Each namespace is asked about once, and one with 32 live areas counts as live throughout. The proofs that old entries rest on are unchanged.
With 200 such re-keys and two policies, a start's check took at most 0.4 s on a busy machine. Four other series of 200 took at most 0.12 s before the fix.

**Test.** `test_the_start_of_a_rekey_stalls_no_node_after_many_of_its_kind`
