# Encrypting the backup target

`grep` found a memory's text in a backup. The manifest also holds the key of the cluster's hashes, with which the evidence can be searched for names.
The design is that of `ca2e42d8`, which never shipped. Its `journal/backup-encryption.md` has the first options.

## Which key encrypts an object

| Option | A change of key | Verdict |
|---|---|---|
| The first `--backup-key` of the node that writes | Two rolling restarts, and a pass over the objects that outlive every backup | Not built |
| The target's data keys, in an object of their own | One restart. But founding a target takes two swaps, between which a node without a key sees a plain one. | Not built |
| The data keys, inside the lineage | One restart and one swap. The old key is not needed afterwards. | Chosen |

GCM allows one key 2^32 random nonces, which 300 nodes pass in months. So each object derives its own AES key from a salt.
The new key is taken only once every member is up and gives it first, so a node that is down cannot come back locked out.

## What changed since `ca2e42d8`

| Then | Now | Why |
|---|---|---|
| Each piece of work first read the lineage. | A node remembers the data keys, and uses them if the latest is the one that the cluster names. | That read would be a fourth request in each [erase](s3-requests.md). |
| A cache was rejected, since it could write under a key that the target has lost. | A lineage that lacks the cluster's data key counts as a target that is behind. | Whoever confirms evidence reads the lineage afterwards anyway. |
| An object that did not decrypt failed the whole read. | It reads as empty, and so as damaged. | The layers above treat damage to one of many objects as on a plain target. |
| A node with a key wrote no backup to a plain target. | It goes on, and the status says `It is not encrypted`. | The restart that brings the key would have stopped the backups. |
| The task that takes the target up chose the key. | The leader chooses before it logs the call. | The refusal comes at once, and works at floor 6, where nothing new may be logged. |
| Any pulse could change the key. | Only one that knew the present data key | A paused leader could have changed back to a key that the nodes had dropped. |

A target is not encrypted in place: a paused node's plain evidence would later read as damage.
A cluster with TLS at floor 6 cannot encrypt, and is refused a new target without `--plain` too. Otherwise the weeks of an upgrade would found plain targets unnoticed.

A wrong guess: a node that checks in has told its keys. Only one check-in in four carries a report, so a new leader took a node without a key for one that was down, and founded an encrypted target beside it.

## API keys

A restored cluster had none, so every caller needed a new one. They cannot come from the backup, since some have been revoked since.

| Option | Verdict |
|---|---|
| Each shard notes revocations in its journal | Not built. It would have the proof against gaps, but each change would be written once for each shard. |
| In the pulse | Not built. It is up to 6 MB every 2 s, and a former leader's late pulse would bring a key back. |
| One object for each stream, whose revision only rises | Chosen |

A revocation is confirmed as an erase is: write, and then read the claim. Making a key does not wait, since a lost key is only a lost write.
The pulse names the revision that has been saved, so an object that was put back or deleted shows, and the restore then brings back no key.
A revocation first rested on the control group's leader alone, since the restore's question about the time of the loss would show a clone. The other nodes' parcels hid that, so [most voters now save the keys](increments.md#clones).
A rehearsal gets no keys, since no later revocation would reach it.
