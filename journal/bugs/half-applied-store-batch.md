# A refused `LetheStore` batch had applied its delete

**How it showed.** A batch of a delete and a put of 1.1 MB raised `TooLargeError`, and the deleted item was gone. A batch whose search
was refused raised `InvalidRequestError` with its put applied. A delete and then a put of one item left alive what was derived from it.

**Cause.** The store halved a batch on any `too_large`, also when one operation was at fault. Errors of later steps came out as they
were. And it sent only the last write of each item, in the place of the first, which could also move a delete ahead of a put.

**Fix.** A batch that is too large first parts its reads from its writes. The writes part only if they are more than 1,000, or the
client itself finds the body over 8 MiB. Once a write has applied, any error becomes `OutcomeUnknownError`. Every write is sent, in
order, and a put after a delete of its item keeps no sources, as it would in two calls.

**Cost.** Writes that pass another limit together, such as the shard's bound on work, are now refused where they went in parts.
A put that a later one replaces is sent and applied too.

**Not taken.** Telling the two kinds of `too_large` apart by the gateway's message, which is no interface.

**Tests.** `test_a_refused_batch_applies_nothing`, `test_an_error_after_a_write_leaves_it_in_doubt` and
`test_a_batch_that_deletes_and_then_puts_starts_the_item_afresh`, each with a twin in TypeScript.
