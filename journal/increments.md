# Increments

A restore lacked every write since its backup, which is a day by default. The aim was to lose at most 2 s, for at most 3% of
the main job's CPU, and to restore until any time without undoing an erase. Commit `ca2e42d8` had a first design, on store version 5.

## What to send

| Option | Verdict |
|---|---|
| The Raft logs | A restore would apply old entries by old rules. Erases would rest on a billion entries a day reaching the target, and one damaged object would block its shard for good. Not built. |
| A snapshot each second, and the rows that changed in it | It cannot restore until a time, and splits batches. Not built. |
| The results of each entry, recorded as it applies | Exact, and reads nothing. Built. |

There are four kinds of change: a record, the end of a revision, an amendment without content, and the move of a shared lifetime.
Erases, expiry, policies and re-keys are in none. The restore works those out from the evidence, as it does for a backup, so a gap can cost only puts.

That gave the test its oracle: **a restore until the time of a later backup must equal the restore of that backup**, and one of all increments must equal the shard.
The harness checks both beside every test of a restore. Once, by hand, the second was also run beside all other tests of the shard, with no difference that the harness had not caused.

## What differs from the first design

| | `ca2e42d8` | Now |
|---|---|---|
| What was sent | Logged, in one entry a second for each shard with writes | Told in the heartbeat's mail, and saved on each node |
| An idle shard | Confirmed its coverage every 3 s | Is never visited |
| A leader that lacks changes | Asked its followers to send them | Any replica sends what it has held for 4 s |
| A gap | Started a backup of all shards | Starts a patch: a part of that shard, of which no log knows |
| A damaged object | Refused the restore | Ends its range's replay, and is named |
| How far a restore went | An object that the plan wrote | A note in the restored shard's journal, since only the shard reads the bundles |
| A thread that begins anew | Told by revisions | Told by the order of changes, since the passes that mend threads lower a thread's first revision |

The log entries were the reason to change. A node has about 100 turns a second and dozens of shards, so nearly every put would have had an entry of its own to follow it.
Without them, increments join up by the time of the shard's last change, which is the only new thing that a shard stores.

The price is that no status says "restorable until". A shard reports a problem once its writes are 10 s late, and a restore says how far it went.

## The restore

It reads the changes newest first, and the snapshot last. So each record is met after all that happened to it, and nothing that was replaced or erased is ever stored.
A shard can take nothing back, so it first reads each bundle once for its checksum. Proven items are sorted by owner, 8 MB at a time.

It holds about 100 bytes for each revision of the snapshot that was replaced, and a history for each owner with changes, up to [a bound](#many-owners). A leader that changes during the replay of a range begins that range again.

One owner's notes cannot be read in parts, since each row is held against all of them. So plain erases are folded into 32 bytes each, and looked up in a sorted slice in place of a map.

## Figures

Three clusters ran side by side, each on one core, and changed cores for each of three runs. The machine was busy with other work.

| 100 turns a second, 62 shards | Turns per CPU-second | Cost |
|---|---|---|
| A plain directory, no increments | 515; 507; 532 | |
| Encrypted increments to a directory | 514; 493; 516 | 0.2%; 2.8%; 3.0% |
| The same to SeaweedFS, which shared those cores | 481; 486; 491 | 6.6%; 4.1%; 7.7% |

That is 33 turns a second for each node, and the cost goes by the node. So the goal of 3% was met on a directory, and missed on S3, where a parcel took four requests.
**With the reads that guard against a clone, the floor of 8% is missed on S3.** By the same method at `b70e3550`, no increments gave 500, 527 and 542. A directory cost 5.0%, 0.6% and 1.3%, and SeaweedFS 11.2%, 5.9% and 8.5%.
The fence needs them: a placeholder, two reads and a swap. The cost of encryption alone was not measured.

| 300,000 records, on three replicas | µs for each |
|---|---|
| Store version 6, from a backup | 37; 37; 30 |
| Now, from an encrypted backup | 38; 36; 29 |
| Now, from encrypted increments, with 3,000 erases | 44; 40; 35 |

So a record from an increment costs about 15% more, and the goal of 12 µs is far off. What sorting by owner gains was not measured.

With a million erases of one owner, the notes and their history take 81 MB (`BenchmarkAMillionErasesOfOneOwner`). Most of that is the sheaf's usual 131,072 notes, and their copy.

The table that these replace was from commit `b0adaef`: three nodes on 16 busy cores backed a million records up in 6 to 15 s, and restored them in 14 to 17 s, for 55 to 61 CPU-seconds.

## What went wrong

- The child of a split held the changes that it inherited against its own journal, by the numbers of its parent's. They waited until it had as many notes.
  120 seeds of the simulator passed. The first run of the drill found it.
- A repair forks a shard's history: the target has writes of the lost leader, for which the survivor's evidence cannot speak. The repair now notes the fork before it serves, and a patch follows.
- Each conditional write to a directory called `lstat` on all its neighbours, which a folder of parcels would have made dear.

## A full target

Parcels could fill a small target, and erases then waited for its retention. A failed backup gives its room back, but increments cannot.

| Option | Verdict |
|---|---|
| Delete increments when evidence does not fit | Stores share no error for "full", and a wrong guess would destroy writes. Not built. |
| Prove free room before each parcel | It writes several times the parcels. Not built. |
| Filler that each node keeps | An idle node would hold the room that another needs. Not built. |
| 8 MB of filler, which the pulse builds and failing evidence deletes | Built. A wrong guess stops increments for about 16 s. It costs a read for each parcel and each pulse. |

The reserve is rebuilt to twice its size before increments go on, or they would take its room in turns. It only puts off the day on which erases wait.

## Many owners

The replay first held a history for every owner with changes. It now puts the highest quarter off to another reading whenever they pass about 50 MB.
One shard with 400,000 owners of one record each was restored on a node with `--memory-mb 256`, once each, on busy cores. It peaked at 487 MB before and 217 MB after, and took 128 and 154 CPU-seconds.

## Clones

Nobody vouched for a parcel or for the saved API keys, as voters do for evidence. A node that saw a clone of the target sent them there, and told its followers that they had arrived.
A restore lacked 36 of 100 writes in silence, and a revoked key came back.

| Option | Verdict |
|---|---|
| Compare the pulse with the control group's word | It speaks of the pulse, and not of a parcel: a node can see a clone between two pulses. Nor does it say which side is the clone. Not built. |
| Most voters find each parcel | A parcel holds dozens of shards, so in a large cluster that is a read by most nodes. Not built. |
| One peer lists the tray every 5 s | The followers have dropped those changes by then, so it could only name the loss. Not built. |
| A parcel that a corroborator misses counts as failed | With one node dead and one at a clone, nobody would get beyond the first parcel. Not built. |
| One corroborator, in turn, reads each parcel or patch, and only then are the followers told | Built. |

No node has to find out which target is the true one. Without word, each replica sends the changes itself after 4 s, as it does for a dead leader. So with one node at a clone, the target gets all writes.
Two at one clone can corroborate each other's first parcels. The target then has a gap, which is named and gets no patch: after 15 s of that, a restore lacked 733 of 2,075 writes, and said so.
A corroborator that misses a parcel twice notes a **lapse** at its own target, which covers the shards whose replicas all see one clone. The pulse reads the lapses for the status, and a restore names them.

- The first miss notes nothing, since a late question may find its parcel bundled.
- After a miss the node tells nothing for 8 s. Word of the next parcel would cover the missed one.
- Only the next backup ends a lapse. It does not start by itself, since one that is written to two targets can never be sealed.
  Such a backup at first stayed under way for ever, and `lethe backup` waited for it. That command now replaces one whose seal has failed.
- A lapse errs towards saying too much. With one node at a clone, the restore has every write, and still says that it may lack some.

No corroborator can tell a target that is put back. So each node leaves a **bookmark** there every 10 s while it sends, saves it, and looks for it every 5 s.
That missed a loss of 3 s on real nodes. The status stayed sound, and a restore lacked every later write too, since none can be used after a gap.
So after each parcel a node also reads its previous one, which any target that was put back since has lost. That is one more read for each parcel, which the figures here leave out.
A count in the pulse would be cheaper, but would note a lapse whenever an idle leader came back from a clone.

Each voter of the control group saves the API keys at its own target, and a revocation is confirmed once most have. They write where voters of evidence only look, so a leader at a clone delays nothing.
Each also looks once a minute, since an idle cluster whose target had been put back showed no lapse, and its restore brought back no key.
Dropping all keys whenever the pulse is older than the last write would have cost every cluster that is lost zone by zone its keys.

A parcel no longer reads the identity if other work has within 2.5 s, which pays for the corroborator. Bookmarks and lapses are extra. These are counted on three simulated nodes with one shard. The CPU was not measured again.

| Requests in 120 s | Before | Now |
|---|---|---|
| Five puts a second | 1,140 | 1,248 |
| Idle afterwards | 666 | 752 |

The first version panicked if a replica was deleted while its parcel was on the way. The simulator's usual seeds passed, and the 69th that had a clone found it.

## Left open

- A target that is put back by under 10 s can lose those puts in silence, if the nodes that sent them send no other before they stop. So can one whose cluster is lost within 5 s of that.
- A node at a clone goes unnoticed while nothing is written. Nothing is at stake then.
