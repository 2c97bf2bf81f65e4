# A stale copy brought back a record that had gone with its source

**How it showed.** A run read a derived item, its source was erased, another run saved the item anew, and the first put its changed
copy. And LangGraph's stock client repeated a put whose reply was lost, after the item had gone with its source. Both times the erased
text was back with no ancestors, so no erase of the source could reach it.

**Cause.** Such a record leaves no evidence under its own name. `if_sources_epoch` took any live record for the one that was read, and
the check of resent puts looked only at the record's own names.

**Fix.** One rule for both, in `shard/revival.go`: refuse if an erase since the epoch has taken a derived record, and this one is absent
or was created no earlier than the first erase after that epoch. For a resent put the epoch is that of its first copy, or the last
from before the minute. No form changes, but entries apply differently, so the rule is store version 4's. Below that floor the leader
tries the put first, [after the erases ahead of it](revival-behind-an-erase.md).

**Cost.** Below floor 4 the leader applies these puts twice. A put is also refused if its record was deleted and saved anew while an
unrelated erase took a derived one.

**At floor 2** a gateway cannot learn when an erase was, but there `if_owner_epoch` counts every erase. So `LetheStore` gives a put the last epoch at which it knew the item to live.
If that is refused, it gets the item, and moves that epoch on only if `created_at` is the same. This costs a get after a delete, and refuses the put of an item that another has deleted and saved anew.
Later floors pay nothing. A caller that sends only `if_sources_epoch` has floor 2's weaker condition, as documented.

**Not taken.** Sending the `created_at` that was read, or remembering that a put kept sources: each is a new form, which the leader's
trial could not use below the floor.

**Tests.** `TestAChangeIsRefusedOnceItsRecordWentWithASourceAndWasSavedAnew` and `TestAResentPutIsRefusedForAWhileAfterItsRecordWentWithASource`.
The Python and stock JavaScript clients have one each too.
