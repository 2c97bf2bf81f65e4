# Restores and imports ask what only the operator knows

**Problem.** Six open bugs had one shape. Two histories leave the same bytes, and they need different results. The code picked one in silence, and was wrong for the other.

| The same bytes | One history | The other |
|---|---|---|
| A target whose last write is old | The cluster was lost then. Restore it. | Every node went on at a clone, and erased there. |
| A shortening at floor 5, and no later note | The memory ended. | It was extended again, which floor 5 did not note. |
| A policy of version 1 or 2 beside a re-key | It was set first, and caps what has left. | It was set afterwards. |
| No evidence against a line | It is a first import. | Floor 3 skipped its replacement, floor 5 did not note an extension, or a restore lost its deadline. |

**Chosen.** Refuse, name the cause, and take the operator's answer by a flag. A restore puts all its questions into one refusal, since each try listens for 6 s.

| Other options | Why not |
|---|---|
| Guess the safer side | There is none. Keeping a memory revives it, and dropping it loses it. Refusing every old line for good would end ordinary moves. |
| Count the memories that a restore would end early | The control group's leader would have to read the whole backup. Notes are counted instead, in a second reading of the evidence, and only for a backup from below floor 6. |
| Count only shortenings from below floor 6 | A record may have left its thread at floor 5, without a note, and the thread is shortened after the raise. |
| Ask a rehearsal when the cluster was lost | A rehearsal misses later erases in any case. It does get the other questions, so that a drill finds them. |
| Date the end of floor 5 in each shard | Version 6 is frozen, and no shard noted it. The control group has the drain proof of that raise, so the fence of version 7 carries its time. |
| Keep that time as one more mark | Marks are ordered after the fence, so a line could pass in between. And `--same-names` skips them, which is another promise. |

A backup of floor 6 does not say at which floor its cluster began. Every import since floor 5 has a mark, and so has a cluster that had an owner when it reached that floor.
So a cluster that is restored from such a backup asks up to its latest mark, and never if it has none.

## What is left

**A clone from the last 6 s.** The first version asked only after 15 minutes without a write, and held the answer to 15 minutes. The reasoning was that a shorter time
would ask in nearly every real restore, and that an operator knows the time only to minutes. Both are true, and neither excuses a guess: for those 15 minutes a refusal was possible.
Now every restore asks, unless survivors have just written to the target, and the answer must lie within 5 s of the last write. An operator who knows less
gets a refusal, and must say that no node saw a copy. The limit holds on both sides, or any early date would switch the check off.
A target that is dated ahead used to be exempt. It is now asked too, for the time by its own clocks.

The 5 s are 2 s between pulses, 1 s between two clocks that are each 500 ms off, and 2 s for a pulse that is slow, or late by an election.
The clocks can also err the other way, so a cluster can have run at a clone for 6 s at most.

Why some such time must remain. Take a target whose last write is at W, and an operator who says L.

- In one history the cluster dies at L, and its next write was not yet due, or was on its way. The restore must go ahead.
- In the other the target is cloned just after W, every node goes on at the clone, an erase is confirmed there, and the cluster dies at L.

The target has the same bytes in both, since no node reached it after W. The operator gives the same true answer. A restore has nothing else, so it does the same in both.
Asking "was there a clone?" in every restore adds nothing, since whoever knows of one restores from it.

| What would narrow it | Why not |
|---|---|
| More pulses | The clocks alone leave 2 s. Each pulse is a write and some reads at a store that charges for them, also in an idle cluster. |
| No allowance for a late pulse | It leaves 4 s, and refuses true answers after an election or a slow write. Operators would learn to copy the time from the refusal. |
| Confirm each erase 6 s after its evidence | This alone closes it: a cluster that confirmed one at a clone has then outlived W by more than the limit. But an erase must be confirmed in 100 ms. |

An independent review agrees with this proof. It added that the 6 s hold only for a time that is not rounded down, and that a node's last log line is no time of loss. The restore's first step now says both.

**A skipped line, in a cluster that was empty.** A cluster that skipped a line at floor 3, had no owner when it reached floor 5, never had another import, and is restored from a backup of floor 6, has no mark.
That backup equals the one of a cluster that began at floor 6, which must not be asked. The value that an older file then brings has never been in the cluster, so no erase or expiry there is undone.

**Text that a lost run had taken over.** A run saves a message, a backup is taken, a second run takes the message over, and the first run is deleted. The delete must spare the message, since the second run's checkpoints show it.
So it was never erased, and left no evidence. The second run is a write since the backup, and a restore loses it like any other. The message is then stored, though no checkpoint shows it.

- The target cannot hold an erase of it. A backup from after the second run reads the same evidence, and would lose a message of a live conversation.
- The restore cannot refuse. The evidence shows an erase of some keys, as for any other delete, and the store does not know which values a checkpoint leads to.
- The saver could empty such values on sight, but that was not built. A first save of several requests looks the same until its head arrives, so a reader would break it.
  Beside an earlier run's checkpoints, each read would have to list the whole thread. And a conversation that nobody opens again would keep the text anyway.

Repeating `delete_for_runs` after the restore empties it, and `test_a_restore_shows_no_text_that_a_lost_run_had_taken_over_and_a_second_delete_ends_it` shows both.
