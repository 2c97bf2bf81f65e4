# One batch of erases took gigabytes, or a core for half an hour

**Found by** a tester of load and input at the limits.

**How it showed.** A confined key sent 1,000 key erases in a conversation whose id had the owner's name 2,000 times. The node of 1,024 MB grew past 2 GB.
With 500 puts of 1,024 ancestors before 500 such erases, it kept a core busy for minutes. That owner could not be erased, and another tenant's purge waited for the proof's snapshot.

**Cause.** An erase's proof tries other spellings of an id, one for each place of the owner's name, and each is a copy of the whole id. The doubts of all
erases were made at once, and twice. Each was then held against every name of the batch's earlier puts. A slice counted only stored rows, so all of that was one slice, and no deadline was looked at.

**Fix.** A proof raises the doubts of one erase at a time. It counts doubts, the names of puts and stored rows with their ancestors against its slice. A batch that takes over 16 million steps
gets `too_large`, before the log. A lone erase never does for that. Only the first 32 places of an id are tried. Past those, an erase goes ahead if it finds its conversation, and is refused if not.
The leader's loop also ran a regular expression over each erase's name, to see whether a proof is needed. That is now a plain scan.

**Not done.** To try the first 32 places and say nothing would let an erase miss its conversation and get a receipt. To refuse every such id would leave memories that cannot be erased by name.
Dead rows do not count towards the total, or a batch would be refused for what the sweeper has yet to do.

**What failed first.** The total left out live rows, and took a pattern's test for one step. On three nodes, 1,000 erases that looked like patterns then still ran for their whole 10 s, and got `outcome_unknown`.
Counting live rows could have refused a saver's prune after a re-key, so the erase of a key now looks up its other spellings before it searches its thread.

**Cost.** A batch with hundreds of erases and thousands of ancestors may have to be sent in two parts. So may one with many erases of absent names that have `*` or `{name}` in them.

**Tests.** `TestAnIDFullOfItsOwnersNameTakesLittleMemory`, `TestABatchsOwnPutsCountTowardsItsProof`, `TestABatchSearchesItsOwnersRowsOnlySoOften` and `TestAnEraseMissesNoSpellingThatIsTooFarIntoAnID`, in `internal/store/shard/proof`.
