# An applied write was reported as not applied

**Who found it.** A tester of the clients, and one who followed up the others' leads.

| How it showed | Cause | Fix |
|---|---|---|
| In TypeScript, 117 of 127 aborted puts threw another write's `RevisionMismatchError`, and were applied. | An abort's reason passed for the cluster's word. | A write in doubt that is aborted always throws its own `OutcomeUnknownError`. |
| A put's reply was lost, and a second endpoint with a wrong path gave `not_found`. | That code passed for the write's result. | Such a reply rules its endpoint out, and settles nothing. The clients know it by its words, since released gateways give no other sign. |
| A proxy repeated a put after a gateway was killed. The next gateway said `below_floor`, and the put was saved. | The client saw one attempt, and its refusal. | **Open.** |

**Why the last is open.** To look up the idempotency key before refusing is not enough. The first copy may still wait in a gateway or a log, and apply after the lookup, until its not-after time.
A refusal is final only if the shard logs it under the key, and that is a new kind of entry. A gateway that says `unavailable` cannot ask at all.
The clients could call every such refusal unknown, but then no write would ever get `below_floor` or `overloaded`. This is by reasoning; no lookup was built.

**Tests.** "an abort's reason says nothing of a write in doubt", and `test_a_wrong_path_says_nothing_of_a_write_in_doubt` with its twin. `test_a_write_that_a_proxy_repeats_is_not_said_to_have_failed` is expected to fail.
