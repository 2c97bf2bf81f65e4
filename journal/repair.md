# Repairing a shard from one survivor

Two dead disks of one shard stopped a quarter of a small cluster's shards for good. The only way out was to restore everything into a new cluster,
and to lose all puts since the last backup, though a third replica was at most a moment behind.

## What the survivor lacks

The first plan was to refuse unless the survivor has every note that the target has. That would mostly refuse. A leader sends an entry at once
only to the follower that its majority needs, and followers apply after the next heartbeat. Under a load with erases, the survivors
had missed at least one note in 10 of 11 runs on real processes. So the survivor catches up.

| Option | Outcome |
|---|---|
| Commit the survivor's unapplied log, as etcd's forced new cluster does | Not built. A later leader may have replaced that tail, and nothing left can tell. Its notes would have the numbers of others, and a refused put could appear. It would have saved at most 14 puts in a run. |
| Restore the shard from its backup | Not built. It loses up to a day of puts. |
| **The applied state, and then the target's notes** | The applied state is one that the shard really had, so it is a backup that is 100 ms old. The restore's own prover judges its rows in place. |

Notes hold only hashes, so each owner with a note has all its rows visited, 1,024 in an entry. An owner's erase needs no visit.
A missed policy, rename or split is refused: its rows would need judging under rules that the shard never logs, or lie in a shard that it never bore.

## What was less plain

| Problem | Rule |
|---|---|
| The lost nodes may still run | The survivor leaves a flag at the target before it reads. A confirmation already takes a listing there, so that costs erases nothing. |
| A lost leader's shipment may land at any later time, with the numbers and epochs of new notes | It has at most 1,024 notes, so that many numbers are declared void. Mere filler notes were the first idea, but a restore could still read the late run, and find an epoch twice. |
| The journal keeps an extension that the survivor has lost. A later restore would revive what has expired since. | Each such note gets a correction. |
| A retry of a lost put looks new, and may follow its own erase | Writes from before the repair are in doubt. Puts of what a missed erase covered are refused for 10 minutes. |
| Other remains of the shard, such as a move's newcomer, may be ahead | The log goes on at an index of 2^44 and a term of 2^32 for each repair, so they get a snapshot. Reports and proofs keep their order too. |
| Lost nodes that are only cut off go on sending increments | A restore first told them by their time. On real processes it then mixed both histories, and lacked 20 of 30 confirmed puts without a word. Now increments and snapshots carry their shard's count of repairs. |
| A repeated repair dropped the only voter's last put, which was logged and not yet applied on disk | That tail is its own, so it applies it first. An old disk's tail is not, and is told by its count of repairs. |
| The only voter has nobody to ask after a reboot | It waits for another repair, which proves its disk against the target again. To serve only once there are three copies would take as long as the copying. |
| A survivor without peers would trust its own clock | It asks the control group's voters. |
| `RevisionBase` voids receipts | The plan was to leave it alone. But guards, cursors and imports read it as "writes were lost here", which is true. So it is raised, and receipts go by the time of the restore instead. |

The order is a move to one voter, which no majority has to agree to. So the map, the end of a move and the regrowth needed almost nothing new.

## Figures

They are in [the manual](../docs/performance.md#when-a-node-fails). Of the command's time, 3 s are the wait for the dead nodes' answers,
and 2.5 s that for the lost leader's leases, replies and clock. The load's client has a timeout of 2 s, so its writes are in doubt for longer than those of a client with the default.

The simulator ends each run that has a target and five nodes with a repair. It reads everything before the loss and after, and then holds all backups against the repaired cluster.
Of 321 such seeds, 135 repaired and 54 were refused. 35 repairs took notes from the target, and 58 were beside a move, a split or a re-key. None failed.
Its calls have ended by the time of the loss, so writes in flight are tested only in package `node` and on real processes.

Two planted bugs survived their first tests. The lost nodes of one test had no agreed time, and so confirmed nothing anyway. In the other the extension's note had never been shipped.

## Not built

A control group without a majority is not repaired, since the target has no evidence for its state. So a cluster of three needs a restore,
and so does one of four to six in which a further voter has rebooted.
