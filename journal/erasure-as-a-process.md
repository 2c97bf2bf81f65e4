# Erasure as a process

## The problem

An erase was a call and no more. Nothing told a cache of it, the audit trail did not have it, and its receipt meant nothing without its cluster, or after a restore.
`ca2e42d8` had a feed, proofs, bulk erases and counts on store version 5. This is a smaller form of that work. The options below lost by reasoning, or by the figures in that commit's journal. No new benchmark was run.

## The feed

| Where the entries lie | Why not |
|---|---|
| In the control group | Its load would grow with requests, and an erase would need two groups. |
| Under the owner | A poll would pass over every owner. |
| **Under the shard, by logged time** | Chosen. A poll is one seek, and snapshots carry it. A split leaves all with the parent, since a follower asks every shard. |

A shard's ledger is final up to its logged time. So a cursor is the last erase shown, and names no shard. A page ends at an erase only once every shard has logged that time.
A poll that finds nothing logs nothing. The price is that one shard without a leader stops the feed.

**Restores and repairs void the cursor.** `ca2e42d8` carried the ledger through backups and evidence. But both also lose writes, so a follower must check its copies against the store anyway.
Leaving the ledger out keeps it from the backups' forms, and references from the target. The cost is that a restore loses the audit trail, unless somebody follows the feed.

My first idea was to treat a repair as the end of the retention. A follower that began anew would then get older entries from the other shards, and lose its cursor again for ever.
So a cursor carries the latest repair that it began after, and a first page that learns of one asks all shards again.

The leader logs the id of the API key beside the request, since a caller could forge a field of its own. An erase that is logged just behind the fence of floor 7, before its leader has applied that, shows no key.

A reference outlasts the purge, so one that has the owner's name as whole words is refused. A search for any substring would refuse most tickets for an owner called `7`.

## Proofs

`ca2e42d8` signed each erase's reply, which took an erase of a key from 0.66–1.09 ms to 0.91–1.59 ms, and kept a hash of the name in the evidence. Now only a receipt is signed, when that is asked for.
An erase pays nothing and stores nothing more. The caller names the erase again, and the shard holds that against its evidence.

A node signs, since a gateway is only a client. There is one key, in the view. Its public half goes with each pulse, so a cluster that is lost within seconds of making it may leave a restore that does not list it.
The keys that were saved beside a proof still verify it. A proof has one fixed header, so the verifier parses nothing before it has checked the signature.

## Many owners, and counts

The store has no part in bulk erases. The command erases 128 owners at a time, and stops after a group with a failure, so one number resumes it.
A file of receipts to resume from was rejected: one left from an earlier request would skip an owner who has come back.

Counts are read in pages of 4 MB, so each fits a reply's validity whatever the owner's size. They are thus of one moment only for an owner who fits in a page.

The command first filtered the list of owners itself. That list shows one layout, so an erase of `t:` reported success and left an owner whom an open re-key was renaming to `t:solo`.
Refusing during a re-key would hold up an erase for days, and the command cannot map a sealed name. So the shards match the prefix against both names.
A commit during the walk hid the remaining owners too: one of twelve was erased, with exit code 0. The command now checks at the end that its first owner's name is still live.
