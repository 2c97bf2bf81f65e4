# The checker took a re-key of keys for a reuse of names

**How it showed.** The simulator reported `migration … gave retired names to other records`, in seeds 7000812 and 59 of builds that were not kept. Neither replays. The workload's re-keys alone, admitted by
the store's rules and judged by the checker, gave that verdict in 123 of 30,000 histories. The shortest way is to roll back `a/{id}` to `a/b/x:{id}`, to repeat and commit it, and then to turn the `x:` keys of `a/b` into `y:` keys.

**Cause.** A false alarm. The checker took `a/b` to have gone as a whole with the rollback, since its `y:` keys had not come back. The store is right: the namespace is live, and if a memory did
have the name `a/b/y:1`, the migration's check finds a collision.

**Fix.** A namespace in which a re-key finds its records has not gone. None of the 30,000 histories then fails. It costs the store nothing.

**What failed.** An earlier fix asked only whether the new keys themselves lead back into the namespace.

**Tests.** `check.TestANamespaceThatCameBackHasTakenNoKeysAlong`, `shard.TestTheCheckFindsARetiredKeyInANamespaceThatCameBack`.
