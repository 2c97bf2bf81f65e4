# A cluster that has merged renamed owners cannot be moved whole

**Since then.** Store version 5 fixed it: [the mirror rule](../mirror-rule.md) needs no list of former owners. The test passes.

**Showed.** A tester of copies re-keyed `{id}` to `acme:{id}` in A, imported that into M, and imported M's unedited export into an empty cluster, at store floor 4.
One owner got `conflict` if M also had an `ana` of its own, or a `beta:ana` from a second source. Which one is a race. Nothing comes back, and the import exits with 1.
Since [former owners are kept for the owner](former-owners-lost-in-a-third-cluster.md), it also happens once all of A's copies have gone from M. That change stays: the bug before it let erased content in.

**Cause.** `takeNotice` checks and closes a former name for all of a line's `clusters`. They include M, where the owner was never called `ana`.
If the notice comes first, the name is closed to M's own `ana` for good.

**Not fixed.** It was found too late to change the rule and test that no erased memory comes back, so no fix was tried.

| Fix to try | Note |
|---|---|
| Let a line say in which clusters each former name was the owner's, and check and close it only for those. | It changes the line, the owner's kept names and their backup item. |
| Leave `Clusters[0]` out of the notices of names that the exporter only keeps, and has not given by a re-key. | It helps for one move only. |

**Meanwhile.** `docs/reference/cli.md` names two ways, and the refusal names the second. Both moved each of the three cases whole, on real processes: a backup and restore (one run each),
and an import without `former_owners` (three runs each, and a later export on top). The second has a price: after an erase of `acme:ana` in the new cluster, A's file from before the rename
brought her memory in as `ana`'s. Once the name is closed, removing `former_owners` no longer helps, and removing `origin` does.

**Tests.** `shard.TestAClusterThatMergedRenamedOwnersMovesWhole` has each case in both orders, and showed it. `TestAClusterThatMergedRenamedOwnersMovesWithoutFormerOwners` keeps the second way working.
