# Store version 7

This round ends the known losses, revivals and wrong answers, and then works on speed, scale and failures. It begins at `390c69e1`, store version 6.

## Part 1 of 4: right answers, CI and the README

### What was built

| Rule | Account |
|---|---|
| Floors 6 and 7; an older cluster rises straight to 7 | [The window](window-of-versions.md#moving-it-to-floors-6-and-7), [frozen logs](frozen-logs.md) |
| A leader's refusal has its own entry | [Logged refusals](logged-refusals.md) |
| A conversion proves a record's thread, or refuses its writes | [Proven threads](proven-threads.md) |
| An owner's erase closes the owner, and says what it found | [Closed owners](closed-owners.md) |
| A run's own delete excuses only itself | [Own deletes](own-deletes.md), [the edges of a run](edges-of-a-run.md) |
| What only the operator can know is asked | [The first time after a stop](first-time-after-a-stop.md), [old data](asking-the-operator-about-old-data.md) |
| Packages are fenced, and a conversation goes whole | [Packages](packages-in-the-fleet.md) |
| The cluster knows its stores' templates | [Templates](known-templates.md) |
| Embeddings keep their model's name | [Models](embedding-models.md) |
| CI's steps run side by side | [CI's time](ci-time.md) |

No speed work was done, and no benchmark was run. The README's ratios are the measurements of `390c69e1` against a tuned Valkey that this round began with.

### Floors

| Floor | Figure |
|---|---|
| CI within 20 minutes, with a goal of 12 | **Met:** 14:07 at `664391d6`, in a fresh clone with an empty build cache, on 32 idle cores. It took 32 minutes before. The planted bugs take 11:38 of that. |
| A change is checked in three minutes | `.ci/check` took 150 s on six busy cores, once. |
| The README has about 900 words | 884, with its examples |
| The manual has about 60,000 words | **Not begun,** but for its folders and contents. The changelog and the rooms are not begun either. |
| The scripts of the new bugs pass | F1, F5, F6 and F7 do, and so do the leads. Two leads that import into a cluster from floor 5 needed `--may-revive`. F2 to F4 are costs, and were not worked on. |
| `.ci/upgrade` | It rolls from 6 to 7 and back under load, and opens the data of versions 1 to 6. |
| `lethe drill --faults all` | All five promises held over 36,615 calls, at 300 a second, at `3d30c03a`. |
| The promise check | No violation at `23ee939d`, the last change to the product: 107,455 calls in a plain run, and 114,210 with an upgrade and a restore, each at 400 a second. It was taught closings and `found`, and no other new promise. |

### What is open

The aim was that "raise the floor" be the only loss, revival or wrong answer left. It is not. These have a row and a test that is expected to fail:

| Left | Why |
|---|---|
| A restore beside a clone of the last 15 minutes | Its reviewer did not agree that no refusal is possible. Every restore could ask for the time of the loss, and hold it to seconds. |
| The node cache, greenlets, and a chain's late stream | Each needs a new patch of LangChain or of Python's threads, as a reviewer agreed. A closing stops them, and a clearing does not. |
| The checks of a conversation's parts, after a re-key of `checkpoints`; a doubt, in a backup from during the pass | These two have a row and no test. The second was only read. |
| A changed template of `LetheSaver` | Only stores and gateways register theirs. |
| Templates that the cluster never learned | A list that was last used below floor 7, or only with confined keys |

These fall short of the rule that a feature is crossed before it lands:

- The simulator's workload meets closings, models' names, logged refusals and starts with clocks ahead. It does not meet records in doubt, the questions of restores and imports, `--hand-to`, packages, parts of conversations or templates. Own deletes, doubts and imports have seeded models on one shard.
- `lethe drill` never closes an owner.
- Each feature had an independent reviewer, but most of them tried for only 10 to 18 minutes, and not 30.
- Not tried on real processes by a reviewer: damaged manifests, replaced disks, clones, `--accept-early-ends`, and guards across restores.
- The reviewers' own fixes were not reviewed again, but for one. The lists of templates in the target's pulse are such a fix, which only the lead has read.
- The examples of the README and the packages ran twice in a row. The other guides' were changed to clear, and checked by a search.
- At floor 6 an owner's erase logs the key `close`, which version 6 would not. Its replicas ignore that, and the state hashes agree.
- From reading: a plain item that gains a source after a run's read, and goes with it, can still be deleted and put afresh by that run.
- A thread that version 6's pass guessed stays invisible if the record was touched at floor 6, or restored or imported from there. Its reviewer agreed to that limit.
- The directory of version 7 in the tests has none of its new forms yet.
- A manifest of version 5 that is cut exactly between two records is a stated limit. Its reviewer found the proof incomplete.

### What the reviews found

| Feature | Found and fixed |
|---|---|
| `--hand-to` | A sale that was rolled back and started again was not asked about. |
| Starts | A gateway beside nodes that ask for the time blamed an outage. |
| Own deletes | One still hid another's erase of a search hit's source. A stream read outside its run, and a worker's thread, had no guard. |
| Ids with a `/` | The escape emptied the old threads of an owner whose name has that text. They now get a refusal. |
| Closings | A lost reply turned `owner_closed` into `outcome_unknown`. An import did not say why it skipped lines. |
| Templates | A restore lost the lists. A refused gateway served again after a timeout. A stale copy passed a store for good. |
| Threads | By way of floor 6, 35 of 2,000 histories still moved the wrong records; none does now. A later re-key erased a doubt. Nothing showed which records were in doubt. |
| Packages | A gateway that could not learn the floor let the erase of a conversation's part through. A plain caller was taken for an old package. MCP hid a user's own memory. |

### Tests that were replaced

A reviewer who had not written the change judged each, unless the table says otherwise.

| Test | Change | Review |
|---|---|---|
| Those of the leader's checks at floor 5, and of a slow page from a node of version 5 | Deleted, or moved to floor 6 | The subject is gone. |
| The known issues' tests that are now refusals | They demand the refusal, and that its way out works | As strict |
| A restore from beside a clone | It had come to wait 20 minutes | **Weaker.** The original is back, expected to fail. |
| A deleted run's text after a restore | From "not stored" to "not shown, and a second delete ends it" | Eased with cause: no store can know. |
| `TestNoRunBringsBackWhatWentWithASource` | **Lost, and to be restored.** `f792848d` wrote its new model over that test's file, and nobody noticed. | Not reviewed. Taken from `390c69e1` into a copy of today's code, with its one use of `erase`'s result adapted, it passes: 99 copies saved, 173 refused. |
| Tests that save after an owner's erase | They clear | Same meaning |
| Workers, second graphs and late retries | They demand `owner_closed` | Narrower: a clearing is a stated limit, which the reviewer agreed to. |
| "Delete the item first" as a way past another's erase, in the shard and the gateway | They demand the refusal | Stricter |
| A search hit whose source the run has deleted | It is refused after another's erase | Agreed, as a safe refusal |
| The drill's call that comes too soon | A reopening, in place of a get of the last erase | Agreed. The checker no longer judges those calls. |
| Imports into a cluster from below floor 6 | They give `--may-revive` | Each other rule still holds in spite of it. |
| An import's repeat across a raise | From floor 6 to 7, with a model's name | Not reviewed |
| The one-day wait of a prune, and deleting runs beside version 5's saver | Gone, since that saver is fenced first | As strict, but the lost parallel write has no test at floor 6. |
| The export of a split thread | It demands the refusal | As strict. At floor 6 it has no test. |
| The planted bug `feature-served-before-the-fence` | An older replica's stop catches it, and no longer the checker | Not reviewed |

### Bad runs and wrong guesses

- Version 7 was named first, so that all could build on it. Main then had failing tests for about 50 minutes, and the README showed `clear_owner` before it existed.
- Four of the eight parts began 20 to 30 minutes late, which left the reviews short.
- The straight raise made tests that went "to the oldest floor" wait in vain, and made old clusters ask about imports in tests of other rules.
- `found` first judged up to 1,024 rows that a pending erase had already covered, and passed an erase's bound of work. It now stops at them.
- A fix of a test was landed with a panic in it, since the command went on after the failure.
- The first draft of the check of cursors by key was gated on floor 7. Applying has not run a batch's reads since version 3, so it needs no gate.
- The first whole run of CI failed, at `3d30c03a`: the bug `erase-finds-a-dead-record` survived, since that shortcut had left its test no dead row to judge. The test got such a row.
- The third whole run failed, at `d4e22ca8`, on the same code as the second, which had passed. The bug `log-removed-before-flush` survived `TestPowerLossKeepsEntriesWithTheirState`. That test crashes at one write in 30, and the order of writes depends on Pebble's background flushes, which is the likely cause. Run alone, it caught the bug 96 times of 96. It is not mended, and should crash at each removal of a log file.
- An earlier run of the Go tests alone had five failures, all where two parts of this work met.
- Two runs of the promise check reported that the read-back did not end. The cause was its own new job, which waited for delayed repeats. Its author exempted that job, and changed no limit. Nobody else has checked that.
- `writes-land-behind-restore` needed 1,156 seeds, and was most of CI's longest lane. The causes of the last round's flaky tests were not traced.
