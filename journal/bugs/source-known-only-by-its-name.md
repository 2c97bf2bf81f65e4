# A run's copy outlives the erase of a source that its item has lost and regained

**Since then.** From store version 5, [the guard in the shard](../run-guard.md) goes by the revision since which a row has lost no source, and refuses these puts: `TestNoRunBringsBackWhatWentWithASource`.

**How it showed.** The author of the fix for [the run's sources](copy-loses-the-sources-that-were-read.md) saw two gaps in the code, and tests then showed both on real processes.

| The run's item loses a source, and | State |
|---|---|
| Regains it for the put's check, and loses it again. The put's own batch deletes that source first. | Fixed, unless the batch deletes it under its other name in a re-key |
| That source is erased, saved anew, and given to the item again. | Left at first |

**Cause.** The check compares the ancestors' names, and `if_epoch` does not count the erases of its own batch.

**Fix.** The check refuses a put whose batch first deletes one of its ancestors, as the shard does if the item still has it. That costs no request.

**What failed.** After any erase, the check got every ancestor, and refused if one was created since the item was written. That passed the test of the source that is saved anew.
But it refused a run whose source had only expired and been saved again, beside an unrelated delete. And it still saved the copy once the new source had expired. A get cannot tell an erase from an expiry.
For the other name, a put that follows a delete could use only `if_revision`. That was not tried: a batch that puts one item twice could never meet it.

**Tests.** `test_no_batch_deletes_a_source_that_comes_and_goes_and_saves_its_copy`, and its twin in `runs.test.js`.
`test_no_copy_is_saved_once_its_source_is_erased_though_the_item_has_another_of_that_name` and `test_no_batch_deletes_a_source_under_its_other_name_and_saves_its_copy` showed it.
