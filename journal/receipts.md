# What makes a receipt true

**Problem.** A receipt was believed for its seal, and the shard reported on whatever time it named. The seal's key is the cluster's hash key, which
every client has, so any key holder could make a receipt that said `purged` for an owner who was never erased.

| Option | Outcome |
|---|---|
| Seal with a secret that only nodes have | It needs a new secret in every shard and backup. Receipts that were issued already must still verify, and so would forgeries in their form. |
| Look up the erase's evidence | Chosen. Every erase has left its time and a hash of its scope under its place and epoch, for good, so old receipts are covered and no stored form changes. |

**Scope.** A true receipt of any small erase could still be handed over as that of a whole owner. Putting the scope's hash into the receipt would not
help: its reader cannot compute one, and the old form lacks it. The reader names the erase instead, and the shard compares. A node of store version 2
ignores those names, so the reply says that they were checked, and the client refuses one that does not.

**Restores.** A restored shard has the lost cluster's evidence, and a ledger of its own new disks. A receipt sealed anew would have said `purged` of
disks that nobody has seen. Evidence from before the restore therefore verifies nothing.

**A guessed receipt.** Whoever guessed an erase's microsecond could at first see `erased` between its commit and its confirmation. The answer now waits as a repeat of the
erase would: for the owner's replies to lapse, and for the backup target if that may lack a note as old as the erase. Waiting for the whole journal was simpler, but an
outage of the target would then have failed every earlier receipt.
