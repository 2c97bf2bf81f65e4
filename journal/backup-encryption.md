# Encrypting the backup target

`grep` found a memory's text in a backup. The manifest also holds the key of the cluster's hashes, with which the evidence can be searched for names.

## Which key encrypts an object

| Option | A change of key | Verdict |
|---|---|---|
| The first `--backup-key` of the node that writes | Two rolling restarts, since no node may write what another cannot read. The lineage, the cuts and an idle shard's last mark outlive every backup, so they would need a pass of their own, and the status a scan. | Not built |
| The target's data keys, in an object of their own | One restart. But founding a target takes two swaps, between which a node without a key sees a plain one. | Not built |
| The data keys, inside the lineage | One restart and one swap. Every shipment reads the lineage anyway. The old key is not needed afterwards. | Chosen |

The price is that nothing can be read without the lineage. A restore already refused to go without it.
The new key is taken only once every member is up and gives it first, so a node that is down cannot come back locked out.

GCM allows one key 2^32 random nonces, and 300 nodes that each write a placeholder and a parcel a second pass that in three months. So each object derives its own AES key from a salt.
The key's id has a checksum, or one flipped bit would read as a wrong key.

## A node with a key at a plain target

- Refusing all work is the plainest rule, but blocks erases during the restart that brings the key, and refuses the restore of an old backup.
- Writing plain text with a warning fails silently: a leader of version 4 sets a plain target and shows no warning.
- Encrypting in place cannot shut out a paused node's plain evidence, which would later read as damage.

So such a node sends evidence, and writes no memory. The cluster also remembers that a target is encrypted, before any shard hears of it. Otherwise whoever can write there could put in a plain lineage.

A wrong guess: the first change of key on real processes did nothing, since `lethe dev` passed on only the last of a repeated flag.

## Cost

A backup of 83 MB to SeaweedFS took 0.89 to 0.99 s of CPU against 0.73 to 0.86 s, and no longer ([all figures](../docs/encryption.md#cost)).
Each piece of work reads the lineage for its keys, and a swap reads the box that it replaces. A cache would save those requests, but a stale one would write under keys that a replaced target lacks. It was not built.

## Judging a loss under load

The checker wants every acknowledged write, and a loss takes the last second's. To forgive those it would have to learn that a lost put still brings a deadline forward, and that a batch can keep its erase and lose its puts.
So in `lethe drill --target` the fleet stops a few seconds early and is forgiven nothing. Owners with one writer each go on, and have exactly one right state for each cut.
It found that a finished restore reported neither its last write nor a gap.

A first version paced the open re-key at one row a second. The pace also holds for the search for collisions, so the new names stayed closed for 21 s, and reads by them ran out of time.

## Left open: one owner's erases in a restore

A restore still holds all of one owner's notes at once. Rows come by revision, and the notes name hashes of scopes, of which a row has several: its aliases, its namespaces and its ancestors'.
So no part of the notes settles a row. A bound needs an index on disk, or several passes over the owner's rows and increments with a verdict kept for each. Neither is plain, and the replay of increments holds state for each changed record anyway.
