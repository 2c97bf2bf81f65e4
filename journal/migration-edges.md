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
