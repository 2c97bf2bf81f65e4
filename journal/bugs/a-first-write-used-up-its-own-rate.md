# An owner's first write used up its own rate

**Found by** a tester of [the fix for closed names](a-rekey-opens-a-closed-name.md).

**How it showed.** After a re-key of owners, a key with `--rate 100` got `overloaded` for a batch of 200 puts by a new name, however long it had rested. Other names took the same batch.

**Cause.** The node counted the attempt that it answered with `past_needed`. The next one came at once, and found the key over a second ahead of its rate. Each retry began again.

**Fix.** The node takes that attempt's cost back, in operations and in bytes. The questions to former places cost nothing either, since two of them used up a rate of 1.

**Test.** `test_an_owners_first_write_by_a_given_name_is_within_the_rate`.
