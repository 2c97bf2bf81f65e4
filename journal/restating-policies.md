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

## The rules at store version 7

A policy is for all owners, so it applies the rule twice: to the owners whom a re-key of its namespace selects, and to the others. It gets `conflict` if the namespace is
in doubt for either. It can also get that where the meaning may depend on the owner:

- Re-keys of the namespace have different selectors, or owners were renamed between them.
- One selects owners, and puts their name into a label or a key.
- One selects owners, and memories have come into the namespace after others left it.

A policy on `memories/ana` also covers that owner's `memories/{owner}`. A doubt about that reading refuses it only if a re-key's pattern has the label `{owner}`; otherwise it does not reach back by that reading.

The control group restates each policy of store version 1 to 4 in today's form, right after an upgrade or a restore. What the policy has hidden stays hidden.
It goes on capping its namespace, and all that has left that since it was set. It reaches back through an earlier re-key only if it did so before, and today's rule agrees.
One that was confirmed under version 5 keeps its reach, unless that depends on the owner. Each shard then looks over its rows once, as after any change of a policy.

Versions 1 and 2 did not note when a policy was set, so the audit trail decides: it follows each re-key whose commit was asked for later. A restore brings no trail. Such a policy then follows the re-keys that were committed after both the backup and the last change of any policy, and the restore asks about earlier ones.

### What policies cost

A read costs the same however many re-keys a policy has followed. Each re-key adds one comparison for a memory only in these cases:

- A re-key's pattern has text after a variable, as `{id}-old` has, or uses one variable twice on one side. Or it moves the rows of a sealed owner.
- The memory's key, owner or a label ends in the same character as a prefix that a re-key has added, such as the `:` of `note:`. That holds for all memories once a later re-key spells out such a name.
- A re-key into `a/v` or `m:{k}` came after the policy had followed its memories to such names.

What a policy of store floor 3 had hidden before it was restated goes by a rule whose cost can grow exponentially with the re-keys. A node works that out once, and keeps the answer.
