# Restating the policies of older store versions

Version 5 held its raise to floor 5 until the operator had answered for each stored policy in doubt. Version 6 serves nothing below that floor, and refuses the calls that would answer.
So such a cluster would never have come up. A confirmed or restored policy also kept its old rule, which ends the wrong memories.

| Option | Verdict |
|---|---|
| Serve at floors 4 to 6 | Three versions to mix, and floor 4 keeps its bugs. |
| Let the answers through below the window | The policy goes on ending memories until somebody reads the status, and an upgrade needs a further step. |
| Confirm each policy | That keeps the fault. |
| Give each its current names | Safe, but a policy that was set by a retired name would cap nothing. |
| Give each just what today's rule says | Where version 3's census had missed a re-key, the upgrade itself would end memories that were never capped. |
| **Reach back only where the old rule and today's agree** | Chosen. What differs is marked for the operator. |

Where today's rule refuses the namespace, each re-key is judged for the owners whom it selects, and counts if version 4's proof says so too. So a policy on `chat`
still follows two tenants whose `chat` went to two places.

It needs no new form, and so works at floor 5 and after going back. The leader logs the `policy set` that an operator would have, at the head of a tick's command, where no other call can come between.
Version 5's list of upheld policies serves only where the cover stays the same, since it tells imports that the revision before meant the same, and it cannot reach a confirmed policy.
The mark of doubt is one more list in the binding, which version 5 carries and never reads.

The oracle of names holds each restated policy of versions 2, 3 and 4 to its model. None caps another record, and none misses one unless it is in doubt.
Of version 4's policies in its random histories, 0.1% to 3.5% come out in doubt, by the kind of history, and 13% where selectors overlap.

## What it costs

- A policy lets go of an earlier re-key whose bearing depends on the owner. Those memories outlive the cap until the operator sets one on their namespace. That can be mended, and a loss cannot.
- A restored policy of version 1 or 2 has no audit trail to date it, so it lets go of what had left a namespace that is still in use.
- The old rule holds until a shard has logged the change, about one tick after the fence or the restore.
