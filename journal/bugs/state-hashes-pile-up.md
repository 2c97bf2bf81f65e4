# Hashes of the state piled up

**Found by** a tester who held a record of requests against the promises.

**How it showed.** With `--digest-every 10s`, a busy node of 128 MB grew to 454 MB.

**Cause.** Each hash keeps a snapshot with its old tails, all share an eighth of a busy node's time, and nothing asked whether the last had ended.

**Fix.** A node runs two at a time, and skips others. A skipped one is a comparison less.

**Test.** `test_hashes_of_the_state_do_not_pile_up_on_a_busy_node`
