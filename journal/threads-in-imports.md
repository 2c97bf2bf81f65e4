# One rule for threads in imports

## The problem

Testers found eight ways in which an import left a part of a thread, or undid its deadline. A put, a touch, an edited line, an expired line and a restore
each moved the deadline, and each left other evidence or none. Lines were then skipped by guesses from their own times.

## The rule

Every move is a dated word. The evidence keeps the last, whether it was given here, and the thread's ends. A line with a later word moves the whole thread, and
any other takes the thread's deadline. Only an end keeps lines out. [The manual](../docs/reference/imports.md#threads) has the verdicts.

| Option | Why not |
|---|---|
| Order files by `exported_at` | Each page has its own. |
| Keep the word in the shared lifetime | That goes with the last row, which is when it is needed. Its time is also cut to the present, and so loses the order of a clock that is ahead. |
| Have the export write a thread again when its deadline moves | Beside a steady writer it never ends, and files that exist stay wrong. |
| Have the shard keep expired lines, in case a later one extends them | It would store content past its deadline. The command holds them in memory instead. |
| A list of cases for the leader to refuse at floor 5 | It would be a third set of rules. The leader judges each line by both versions, and refuses it if they differ. |
| A new kind of backup item | The words fit the form of a name's evidence. So a restore at floor 5 can write them beside old replicas, and the leader's check has them. |

These were weighed, and not built.

## Wrong guesses

`go test ./internal/store/shard -run TheMirrorRule/a_thread` plays one thread in two clusters, with puts, touches, erases, edits, torn exports, restores and clocks 1 s apart.

| Guess | What showed it |
|---|---|
| A refused line whose own deadline has passed can count as expired. | Seed 17. Its thread went on without it, in silence. |
| Any end by a write here keeps out older lines. | The same seed refused a message for good, though the thread that had ended had never had a line. |
| A line that was skipped as expired can always be sent again. | Seed 38. Not if an earlier copy had run out here. It now gets `conflict`. |
| Only a touch keeps a copy's content. | Seed 275. So does an edit of its deadline, and the thread came back without that record. |
| A line that agrees with a write here may count as the later. | Seed 716. It was the earlier, by a clock ahead, and so the thread came back after its end. |
| Only a write that shortens a thread needs a note. | Seed 1530. A line took a sooner deadline from a thread here, and after a restore it had its own again. |
| A line without evidence has never been here. | Seed 1844. A restore had lost its import, and it came back past its own deadline. |
| A note can hold any deadline as a date. | `keep_until_erased` has none, and a test stopped the shard. |

## Cost

None of this was timed.

- A put or a touch in a thread reads one more key. If its owner has had imports it reads three, and if the thread has had lines it writes one.
- With a backup target, a line that moves a thread leaves a note and waits for it. So does one that has a deadline and was touched or rewritten at its source.
- At floor 5 the leader judges a line twice before it logs it, unless it is in no thread and its owner has had no import and no erase.
- More lines get `conflict`: those in doubt, and after a restore those whose thread may have ended here.
- The command keeps an entry for each thread of its input, and up to 32 MB of expired lines.

## What is left

Floor 5 never noted that a write here extended a thread, or the deadline of a line for a restore. For what happened there, neither a leader nor version 6 can know.
A program that calls the API gets a verdict for each line, and must itself send expired lines again if a later one extends their thread.
