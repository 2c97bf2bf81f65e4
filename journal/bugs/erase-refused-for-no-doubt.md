# Erases that got a false `conflict`

## A namespace that came back to its own records

**How it showed.** After `trial:{id}` went to `paid:{id}`, and `notes` to `archive` and back, an erase of `trial:ana`'s `notes` got `conflict`.

**Cause.** The proof gave up at any re-key that filled the namespace after the owner's name was retired.

**Fix.** It asks what such a re-key can bring, leaving out the lines that the namespace had when both names were last live. Only other lines refuse the erase. It costs one more proof for such an erase.

**Tests.** `TestANamespaceThatCameBackToItsOwnRecordsIsInNoDoubt`, `TestANamespaceThatCameBackWithOtherRecordsIsInDoubt`, and the oracle.

## An owner's size at floor 3 (gone with that floor)

Version 3 refuses the erase of an empty namespace that a rollback has left while it applies the entry, if 1,024 rows do not settle it. Its replicas may be in the group, so that cannot change below floor 4.
No other entry has the same effect. One at the withdrawn release's version aims at another era, and a namespace's erase cannot share an entry with a put that would fill it.
The leader now gives the true cause, where the log claimed that records lived on (`TestAnEraseThatFloor3CannotApplyIsToldWhichFloorCan`). It first did so as `needs_floor`, and that was wrong:
gateways and Go clients take that code on a batch for floor 2, and send the batch again without `if_sources_epoch`. So it is `conflict`, as in version 3.
`TestANamespaceThatARollbackLeftIsNotRefusedForItsOwnersSizeAtFloor3` showed it.

## An owner's name that version 2 may have shared (open)

After `{id}` to `r2:{id}`, and a rollback of `r2:{id}` to `r3:{id}`, the name `r3:ana` was ana's, and may before have been that of the owner who is now `r2:r3:ana`. Version 2 does not check that.
That owner's place is on any shard, so ana's shard and the control group hold the same whether or not the owner exists. One answer must do for both, and only `conflict` is safe
(`TestAWithdrawnOwnersNameThatAnotherHadIsInDoubtAtFloor2`). We had the proof look at the name's other places, and drop the doubt if all lay in its own shard and had never had a write. Both tests passed, but only because they have one shard.
With more, most such places lie elsewhere, and the answer would tell a confined key whether another owner exists. So it was not kept. A fix needs the leader to ask another shard, which was not built. No operation spans shards today,
and one owner's erase would then wait for another's shard. The refusal outlasts a raise of the floor. It also comes with a restore or an upgrade for
re-keys that were made at floor 3, since version 3 has no place to say that it checked them. [Those from floor 4 on](owners-name-doubted-after-a-restore.md) are trusted.
`TestAWithdrawnOwnersNameThatNobodyElseHadIsInNoDoubtAtFloor2` is expected to fail. At `ddff128`, simulator seed 8603914 has this very history, and fails with nine refused erases.
