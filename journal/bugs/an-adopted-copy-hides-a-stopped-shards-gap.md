# An adopted copy hides the gap of a stopped shard

**Found by** a tester of the operator's tools.

**How it showed.** A user was erased while the target was being moved, and that shard lost two nodes before `lethe backup adopt`. A restore with the true `--lost-at` found no gap, and brought the user back.

**Cause.** Only a shard's own next note shows that a copy lacks its evidence, and a stopped shard leaves none.

**Fix.** A plan reads a journal only if it has the flag of the stream's last adoption, which a shard leaves with its first shipment there. It looks for the flag before it lists the notes, since a survivor may ship in between. A shard that splits off later gets the flag from its parent, or else a loss in the middle of any later split would refuse the restore.

**Cost.** One more listing for each journal of a stream that has had an adoption. A copy that lacks nothing is refused too while a shard is stopped, since nothing tells the two apart. The refusal says how to complete the journal from the former target.

**Test.** `test_an_adopted_copy_revives_no_erase_of_a_stopped_shard` and `TestEachJournalMustGoOnAtAnAdoptedCopyUnlessItBeginsThere`.
