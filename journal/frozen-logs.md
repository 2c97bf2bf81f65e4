# Holding old entries to their effect

A node that is upgraded replays entries that an older leader logged, and its peers may have applied them with the older binary. So the code that
applies them must never change its result. Until now only stories tested that, and the stories were being rewritten along with the rules.

| Option | Verdict |
|---|---|
| Keep the old tests | They go through the leader's code for old floors, which is deleted. |
| Run old binaries beside the new one | `.ci/upgrade` does. It reaches few of the rare branches, and needs the history. |
| Replay recorded logs, and compare hashes | Chosen. It takes 4 s. |

The logs come from the shard's own tests at each of the four released commits, with a hook that wrote out every entry. Of 1,706 distinct small logs,
883 were kept: for each version those that add coverage, chosen greedily, and a few of each test besides. Commit `6314015` replayed each twice to
get its hash, of every outcome and of the state after 1, 2, 4, 8 and so on entries and at the end. They take 22 MB, or 500 KB packed.

No archive is ever written again. Version 5's logs are in a second one, which commit `84f2faaa` recorded and hashed. Its tests seldom put threads, imports
and restores into one story, and that is where version 6's fixes lie. So 150 random stories of two clusters were recorded too, with threads, touches, sources,
failing batches, repeats, edited and partial files, policies, re-keys, rollbacks and restores. Of 2,044 logs, 953 were kept: 156 by two rounds of the greedy choice,
up to three of each test, and 404 from the stories. They take 6 MB, or 550 KB packed.

Version 6's logs are in a third, which commit `390c69e1` recorded and hashed. Its tests left logs of up to 48 KB, from 300 tests. Six of each were drawn at random, or 40 of a test that makes over 100, which gave 1,199 logs in 700 KB.
There was no greedy choice by coverage this time, and no extra stories: version 6's own seeded tests already cross threads, imports and restores. Version 7 was named before they were recorded, but from the frozen commit, so nothing of it is in them.

Version 7's are in a fourth, drawn in the same way at `623c70bf`: 2,140 of 16,700 logs, from 522 tests. `8f6e57b7` replayed all 16,700 to the same hashes, so the two releases of that version apply entries alike.

It does not cover the control group's log, or a shard that began as the child of a split.
