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

**A clone from the last 15 minutes.** A cluster that was lost a moment ago must be restorable at once, and its target equals one that was cloned a moment ago.
A shorter time would ask in nearly every real restore, and an operator's clock is no better than minutes. `--lost-at` may be given anyway, and is held to the same 15 minutes.

**A skipped line, in a cluster that was empty.** A cluster that skipped a line at floor 3, had no owner when it reached floor 5, never had another import, and is restored from a backup of floor 6, has no mark.
That backup equals the one of a cluster that began at floor 6, which must not be asked. The value that an older file then brings has never been in the cluster, so no erase or expiry there is undone.

**Text that a lost run had taken over.** A run saves a message, a backup is taken, a second run takes the message over, and the first run is deleted. The delete must spare the message, since the second run's checkpoints show it.
So it was never erased, and left no evidence. The second run is a write since the backup, and a restore loses it like any other. The message is then stored, though no checkpoint shows it.

- The target cannot hold an erase of it. A backup from after the second run reads the same evidence, and would lose a message of a live conversation.
- The restore cannot refuse. The evidence shows an erase of some keys, as for any other delete, and the store does not know which values a checkpoint leads to.
- The saver could empty such values on sight, but that was not built. A first save of several requests looks the same until its head arrives, so a reader would break it.
  Beside an earlier run's checkpoints, each read would have to list the whole thread. And a conversation that nobody opens again would keep the text anyway.

Repeating `delete_for_runs` after the restore empties it, and `test_a_restore_shows_no_text_that_a_lost_run_had_taken_over_and_a_second_delete_ends_it` shows both.
