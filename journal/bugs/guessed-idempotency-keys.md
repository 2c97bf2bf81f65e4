# A confined key could confirm another tenant's idempotency keys

**How it showed.** Store version 2 had passed the name `globex:bo` from acme's owner to another. With a key for `globex:`, a `Recall` at the
name's former place said whether acme had lately used a guessed idempotency key. So did a write, which got `outcome_unknown` if one shard held both places.

**Cause.** The former place is asked so that a write from before the reuse does not apply again. It was asked for ever, and about all that it remembers.

**Fix** (`store/shard/reused.go`). For 11 minutes after owners' names last changed, a key that may not use the former holder gets `unavailable` for its
writes and recalls, whatever their id. After that no repeat from before is owed its first result, and the place is not asked. From store floor 4 the shard
stores that time. Below it, a replica that starts takes its logged time.

**Why it refuses.** A remembered outcome has neither a name nor a time. A request from before the reuse and the former holder's later one can leave the same bytes.
The first must not apply again, and the second must look like no request at all. So the choice is between a refusal, the leak, and a write that applies twice.

**Cost.** Those 11 minutes, only for confined keys under a name that came from another tenant. Below floor 4 they follow each restart too.

**At floor 3.** If one shard holds both places, version 3's replicas ask the former one when they apply the write, however late. So there the leader refuses
every write of such a key with `forbidden`, whatever its id, and names the two ways on: a key for both owners, or floor 4. That costs the tenant its writes and erases under those names until then.
By reasoning, nothing milder is sound. Logged under another id, the write would be applied again by a leader of version 3 once the former place had forgotten the guess.
A refusal only while the former place remembers something would show when its holder writes.

**Not chosen.** The control group knows when a migration started, but an erase by the retired name reaches the former place until later than that.
The time at which a shard reached floor 3 bounds most reuses, but not that of an owner without rows.

**Tests.** `TestARecallConfirmsNoIdempotencyKeyOfAFormerHolder`, `TestAWriteConfirmsNoIdempotencyKeyOfAFormerHolder`, the same `AtFloor3`, and
`TestSoonAfterANameIsReusedNoRepeatAppliesAndNoGuessIsAnswered`, in `internal/node`.

**Found by.** Work on the fixes for confined keys.
