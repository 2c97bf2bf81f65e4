# Where the design of migrations had holes

These were found by reasoning while writing the shard.

**A retry can apply twice across an owner rename.** Request ids are remembered by place. A put to
`acme:bob` applies, but its reply is lost. It is erased, so Check finds no collision. The rename gives
`acme:bob` the place of `bob`, where the id is unknown, and the retry brings the record back. Remembering
ids by name would need a cross-shard lookup. Instead a session answers `outcome_unknown` when a write in
doubt would go to another place. A caller that repeats an idempotency key in a new call, within ten
minutes and across such a rename, is not covered.

**"Moving" must mean every shard.** A shard that is still in Check does not know the new names, so it
would acknowledge an erase of the new namespace and erase nothing. Holding such erases back would block
them for as long as a paused Check lasts. So a migration is reported as `preparing` until all shards have
activated it.

**A migration can loosen a policy.** A policy on `a` follows its records to `b`, through their retired
name. A later migration that claims `a` takes that name away, and rows that the policy had hidden would
show again. Activating a migration therefore ends every policy under the old mapping, as loosening does.

**A batch's reads can be refused after its writes have applied,** by a retired name or a reply that is too
large. Running them on every replica would put long searches in the log's path. Apply checks names, and
runs the reads only if their worst case could be refused. On a repeat the writes are already done, so a
refusal of the reads becomes `outcome_unknown`.

**Evidence can go missing between Audit and Restore,** when the rollback can no longer be refused.
Stopping would leave the migration half undone, and dropping the owner's rows would lose data. Restore
then ignores that owner's quarantine and maps back only rows that are visible anyway.

## The rules in store version 7

A pass visits only the rows under the labels that `from` and `to` begin with, and only the owners that they select. The check adds the rows that may be in the way:
those derived from such a name, and those that once had a new one. A pattern that begins with a variable, or has only a key, visits all rows. So does any re-key at store floor 6.

The leader makes the check alone, on snapshots that leave its cache as it is, and logs only what it has found.
A dead row must not lie under a new name, so at each one a batch goes through the log and deletes it.

For an owner with many erases, Audit files the evidence by scope, so that a row's proof takes a few lookups. Each of those keys names the one
before it, so a lost key shows as a lost piece of evidence does. If the proof finds either missing after Audit, that owner's visible rows
are mapped back, and the report counts them as `mapped_back`, like those written meanwhile or restored from a backup meanwhile.
An erased row that reaches its deadline before a sweep has deleted it may count as expired.

An owner rename gives the new name the old name's place. Epochs belong to a place, so those that the new name had before
do not carry over. Request ids stay at the former place too, so a write with an idempotency key is checked there first: by the shard, if it holds both
places, and by the client for 30 minutes after the rename or, below store floor 5, after it hears of it. A key that is found there gets `outcome_unknown`.
Any write that went unanswered before the client heard of the rename is checked in the same way, and sent again if it is not found.
