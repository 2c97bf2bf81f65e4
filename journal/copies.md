# Telling a directory from its copy

## Problem

Two bugs had one cause: a copy has the same bytes as its original. A lone node served its stale original after a reboot had taken its witness
(`TestALoneNodeRefusesItsOriginalAfterAReboot`). A node that saw a stale copy of the backup target confirmed erases there, which a restore undid
(`TestNoEraseIsConfirmedAtAStaleCopyOfTheTarget`).

## A lone node's store

| Option | Outcome |
|---|---|
| More files beside the witness | They go with a reboot. That was version 4. |
| Record the inode and birth time, and mark the original when they differ | The first design. It lets the copy win even if the original has gone on since, so a stale copy would lock the current store out. Overlays also change inodes by themselves. |
| Record the path and a random name, and compare the commit logs | Chosen. It needs nothing of the file system, and says which of the two is stale. |

Every start and every write changes the commit log, so equal logs mean an unchanged original. They are read once, at a copy's first start.
The mark is written before the store is opened, when nobody knows yet whether the node is alone. So any store gets one, and a node with peers answers it by a rejoin.

## A target

| Option | Outcome |
|---|---|
| Keep the identity in a file at the target | Needs no log entry. But once a copy is adopted, both directories vouch for themselves, and a node that missed the move goes on at the old one. |
| Demand a recent pulse at the target | Would also tell a copied bucket. But erases would then wait for the control group, which is on no path of a write. It also passes a copy that the pulse's writer sees. |
| Keep the identity in the shards' logs | Chosen. A shard has it with no other group up. |

Three details came from thinking through shared file systems. None was run on a real share.

- The target's own inode will not do. A target is often a mount point, and the roots of two file systems have the same inode. An empty folder inside is used.
- The device number differs between machines, so it is left out. NFS gives all clients the server's inode, but a birth time only on new kernels. So a part counts only if both sides have it.
- FUSE, SMB and 9P may number inodes per mount. There a comparison would stop all erases, so inodes count only on file systems that are known to keep them.

A bucket was first left without an identity. But an object's date is one: no client that copies it can keep that. It costs each piece of work at the bucket one more GET.

A first version of `adopt` only replaced the identity. A copy that had missed the last erases then looked complete. Each shard now logs a note at an adoption,
which shows a restore the gap, and a new backup begins. `TestAnAdoptedCopyBringsBackNothingThatItHasMissed` holds both.

## What a test with the real binaries then found

| Done | Result | Now |
|---|---|---|
| The target was rolled back in place, and adopted | The note was logged only if the identity had changed. The older backup brought an erased record back, and the new one could not be restored. | The order counts adoptions, and each leaves the note. |
| A copy was adopted that held a backup which had been deleted since | It stayed until the next deletion, while receipts said that none was left. | An adoption deletes all before the oldest that is kept. |
| `find -type d -empty -delete` ran in the target | The empty folder went, and with it every erase's answer. | The folder holds a file. The file's own inode will not do, since a copy by hard links shares it. |
| A lone node's `--dir`, or its `store`, was a link that was turned to a copy and back | The path was the same, so the original served without the copy's writes. | The store records its path without links. |

A copy marks its original before it opens, so one whose start then fails has still locked the original out. Marking later would leave a moment in which
the copy has changed and neither is marked. The copy then holds all that the original does, and the refusal says how to go back.

## A clone that keeps its identity

A snapshot of a whole disk or bucket keeps its identity, and so does a target that is put back to an earlier state. Store version 7 tells them by what they lack.

| If | Then |
|---|---|
| Only a shard's leader sees the clone | It confirms no erase, since most of the shard's replicas must find the evidence, each at its own target. |
| A replica's target lacks evidence that was confirmed | The replica marks it. No erase is confirmed there, and a restore from it is refused for the gap. A node looks for its latest evidence every 2 s, and for each shard's every 2 minutes. |
| All replicas of a shard see the clone | They confirm erases there. But each tells one other node every 2 s, in turn, and a node whose target lacks that evidence marks it likewise. |
| All running nodes see the clone | No node can tell, and they confirm erases there. The target gets no more writes, so a restore from it is refused, since the time of the loss is later. |
| The target is put back across a change of its key | No erase is confirmed there, and it is marked without a key (`bugs/a-target-put-back-across-a-change-of-key-was-not-marked.md`). |
| The control group's leader misses the newest backup | The status says so within 2 s. |
