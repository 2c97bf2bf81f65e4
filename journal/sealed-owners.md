# Owners that a migration spells out

## The problem

Renaming `ana` to `bea` stored both names in the migration, and a migration is kept for ever: in the control group and its log, in the map on
every node and client, in each shard's rules, at the backup target, in the status and in the audit trail. After the owner's erase was `purged`,
a search of the files still found them. A migration of rows that selected one owner did the same.

The migration cannot simply go. An owner's place is the hash of their first name, so `bea` must lead to `ana` for as long as anyone may use
`bea` again, and `ana` must stay retired.

## Options

| Option | Verdict |
|---|---|
| Refuse patterns without a variable | Takes away renaming one user, and leaves what version 2 has stored. |
| Scrub the migration when the owner is erased | An erase would need the control group, every shard and the backup target, and its receipt would wait for all of them. The scrubbed form would still have to resolve names, so it needs a seal anyway. |
| Keep a hash of each name, and the first name's place | Finds the place, but a list under one name must show the other while the migration is open, and later patterns must match the text. |
| **Keep a hash of each name, and the other name encrypted under it** | Chosen. Every question that `internal/store/rekey` answers begins with a name in hand, so matching compares hashes and the twin is a decryption. An erase has nothing to do. |

## Details

- The seal is text in the owner's own field, and no valid template. So no stored or sent form changed, and a binary of version 2 refuses
  it. In a field of its own, that binary would have ignored it, and read a migration for one owner as one for all.
- Sealing uses no randomness, since the fence seals old migrations in every replica alike, and a repeated `start` is compared with the first.
  The twin's hash is the nonce, so a name that has had two twins does not reuse a key stream.
- The hashes' key derives from that of the places, which a restore keeps. Like a place, a seal confirms a guess to whoever has the disk.
  A right guess also gives the other name.
- A seal has one byte of a cheap hash, so that a cluster with many such renames does not compute SHA-256 for each of them in every request.
- Below floor 3 the migration is accepted as it was, and sealed by the fence. Refusing it would have broken a working procedure and
  saved no code, because older migrations need the fence's pass anyway.

## What did not work

The first plan let replicas check a sealed migration for reused names, with the hash standing in for the name. But a hash does not fit
`acme:{id}`, so after `a:ana` to `a:bea` and `a:{id}` to `g:{id}`, the check would refuse the legitimate `g:bea` to `a:ana`. The leader now checks with the names
in hand, before it seals them. The other direction remains: whether a new pattern with a variable takes a sealed name is only seen in the owner's
rows, as a collision.

## Other calls that name an owner

A key that is confined to one owner must be listed with that name, or nobody could tell which key to revoke, and the key would let its holder write under the
name again. So it is the operator's to revoke. The name then stayed in the control group's log until that grew long enough to be trimmed; now each purge pass
trims it.
