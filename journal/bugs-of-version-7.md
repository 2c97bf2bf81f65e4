# The bugs of version 7

This is the account of the work on the bugs of `8f6e57b7`. Each bug has a file in [bugs](bugs), and each open one a row in [the known issues](../docs/known-issues.md).

## Part 1: the core, restores, conversations and commands

All of it is still store version 7, and rolls beside `8f6e57b7` in `.ci/upgrade`.

### What is fixed

| Area | Rules that now hold |
|---|---|
| Membership | No order gives a zone half of the control group. A voter leaves only after the rest have answered afresh. Sidelines go by the planner's test of being well. Majorities are counted in `wire/quorum.go`. |
| Requests | A request has a bound on its items, and a batch on the work of proving its erases. A filter is parsed once, off the shared connection. That is two limits, where one was wanted. |
| Epochs | No reply shows an epoch that the target may lack. Replaced nodes stop, and a lone node waits for its target. |
| Upgrades | One gate demands the floor. The straight rise ends. Real packages of versions 1 to 6 are fenced. Old binaries stop at a latch, and spoilt stores are mended. |
| Keys | One function says what separates names. Registrations that change nothing are not logged. |
| Restores | Nodes write watermarks, and a restore claims only what they prove. Lapses are backed up anew. Settings are confirmed at the target. |
| Conversations | One operation is one batch. Runs begin at the outermost call. One language answers a step, and keeps what it did not change. |
| Commands | A bulk erase takes each owner once. Lists, durations, empty values and unknown options are read rightly or refused. |

Each bug's own script was run again by its fixer, and by a tester who had not written the fix. In a last run at about `90191e02`, 95 of 101 held.
That run left out the scripts of replication, the fence and load, which their testers had rerun earlier. The six that show are open: `found` after a re-key,
times without seconds, a re-key onto a closed name, a tenant's templates, a death and a reboot among three, and a proof's date.

### What was open then

The worst are these. The first three were new finds, and none has had a fix built.

- A restore or a repair tears a batch that erases and puts. So a compaction that is now one batch can still be lost in a restore.
- Founders with empty disks found a second cluster.
- A touch hides a collision from a re-key's check.
- A move gives one zone half of a group. That waits for joint consensus.

Parts of some listed bugs remain: a partial cut beside a reboot, a raise to 6 that is already fencing, old packages behind a proxy that sets `User-Agent`,
a changed model or a misspelt policy over HTTP, a moved original of a copied store, two setups of OpenAI's compaction, and several edges of the guards.

Open without a test: the bugs under that heading of the known issues, and these, which have no row either.

- After a restore, an earlier receipt with an altered seal gets a proof, which is true.
- A batch that writes and has very long reads, or 1,000 erases of absent patterns after 25 re-keys on crowded cores, gets `outcome_unknown` after 10 s.
- A `--field` that renames a memory's own `content` or `data` breaks ADK and mem0, by reading.
- After a restore, an export's line for a touched memory can overwrite a copy that was imported later.
- With nodes split evenly between the target and a clone, the pause between automatic backups is not reset when they return.

### The testers

Three began at once on `8f6e57b7`, for 50 minutes each. They found 28 bugs that were on no list.

| Part | Finds | What held |
|---|---|---|
| The core, with a record against the promises | 7; one is fixed | 11 runs and 412,000 calls, judged against 126 promises |
| Clients and connectors | 11; nine are fixed | 746,115 entries under 189 faults, and 31,176 turns beside 72 re-keys |
| The operator's tools | 10; eight are fixed, one of them in part | 24 straight rises, 7,787 erases in the feed, and a restore of 281,342 memories |

Each group of fixes then had a new tester, who tested for 15 to 35 minutes and mended what they found. Nearly every group had caused new bugs.

| Fixes | Finds | The worst | Mends tested again |
|---|---|---|---|
| Membership and keys | 5; 3 mended | A sideline stopped a shard that the release served | By reading, and reruns |
| Requests | 6; 5 mended, 1 eased | Wrong templates passed the smaller sample | No |
| Upgrades | 2, mended | A mended store lost 81 values after a roll back | Yes, with no find; the simulator then found one |
| Epochs | 4, mended | Back-to-back erases starved an owner's reads | In part, with one find, open |
| The restore's time | 4; 3 mended | Automatic backups filled a small target | No |
| The restore's security | 6; 5 mended | Old exports still revived 11 of 3,198 lines | No |
| Adapters | 5, mended | mem0 found nothing after a re-key of owners | Yes, with one find |
| LangGraph's guards | 6, mended | A delete of runs emptied earlier turns | In part |
| Two languages | 6, mended but for one case | "No" still became "yes" after `update_state` | No |
| The first testers' finds about restores | 3, all open | A put-back target still goes unnoticed after an outage and a restart | |
| Commands, from the manual | 3, mended | Ctrl-C left 128 owners without a receipt | No |

`lethe drill --faults all` held for 3 minutes and 133,006 calls, at `98777c7a`. At `b133e2a1` the promise check held for 48,421 calls under short faults, and for 28,768 with a restore.
With a repair it found [one new bug](bugs/a-repeat-shows-another-epoch.md) in 33,141 calls, of which 2,339 were not judged. Three earlier violations were the checker's own. It has no whole run with S3.

### Tests that were replaced

| Test | Change | Review |
|---|---|---|
| The lift and its generation; prefixes of keys in four tests and the simulator's workload | A scene that the new rules allow | As strict |
| Ten tests of runs | A put after the erase of what the run had read is refused | Accepted; three now prove less of the shard's own check |
| Old packages' headers, the latch in the simulator, a misrouted listing | Two had asserted the bug | As strict |
| Three tests of the session's floor | Rewritten with the gate | One gap, closed |
| Clones, lone nodes and the restore's time | They demand the promise again | Accepted |
| A replica that loses its state | Another owner fills the log | Its planted bug had been weakened; restored, with a new case that nobody has reviewed |
| `wantSame` for restores with increments | A restore may hold more evidence of imports | The first form was weaker. The reviewer replaced it, and eased it in three places, which nobody has reviewed. |
| The simulator's epochs | It judges the exact ones, and not the lowered | Accepted with one more check; the same for its inspector is unreviewed |
| JavaScript's long integers | It expects the exact id, and no error | Not reviewed |
| The simulator's check of zones | It leaves out the repair's scene | Not reviewed |

### Costs

| Fix | Cost |
|---|---|
| Epochs | While the target is away, an owner with an unconfirmed erase takes no guarded put, and its replies wait up to 3 s. An ordinary get took 3.4 µs before and 3.1 after. With 30 ms to the target, an erase took 0.61 s against 0.24, on a busier machine; that was not traced. |
| Replaced and lone nodes | A start waits up to 5 s for the target. A lone node is down after a reboot while its target is away. |
| The control group's zones | With zones of 3, 1 and 1 nodes it has three voters, so a death and a reboot stop it, where the release served. |
| Sidelining a hung disk | Beside a death in the same shard, 15 of 60 gets failed against 6, in one run. |
| Watermarks | One write and one read at the target every 2 s for each node |
| A retried erase | For 10 minutes after a repair, some new erases with an idempotency key are refused too |
| Adapters and savers | Turns were within the noise of a busy machine. mem0 took about 0.5 ms more. A run's first put after another's erase took 6 ms against 3. |
| The manual | It has 71,100 words, against 66,500. The known issues and the changelog have 3,300 new ones. |
| Imports | A repeat of an export that names models takes 1.7 to 2.4 times as long |

Forms that `8f6e57b7` ignores were added: watermarks and the certificate floor at the target, a field each in the pulse, a node's bookmark and its `home` file,
the latch, two optional fields over HTTP, and a few records of the adapters and savers. Only the latch, the watermarks and the claim of a step were planned.

### Bad runs

- Two bugs were found after the last change of code, and have no test: a repeat's epoch, and a false gap beside older leaders.
- The first full CI, at `18c6bd89`, failed twice over: the mirror rule's test after the fix of old exports, and a planted bug that a quicker step of a move had hidden.
- The second, at `875a39ce`, failed since three planted bugs had survived: later mends had each added a second guard. Two plants now take out both, and one has another test. Nobody has reviewed that. No test now shows that a bookmark alone finds a loss.
- Main was red for parts of an hour: a key that only writes, a linter's finding, seed 5000000002, and two node tests. The seed showed an older bug, which is fixed.
- Seed 2627 showed a bug in a tester's mend, and seed 3970, one of 1,000 new ones, an older one. Both were fixed last, and no tester has tried those fixes. Seeds 108 and 1000000921 failed by faults of the new check of zones.
- One random run lost service in a lost zone, 3 s after two cancelled drains. The shards were probably still crowded there; that was not proved.
- Three tests failed on overloaded cores, and passed alone: a bounded listing of namespaces (twice), and two of the JavaScript saver's. The latter's errors were not kept.
- Several first tests passed without their fix, and were rewritten.
- The third full CI passed at `1f40479c`. On another machine it then failed, by [that listing's test](bugs/a-test-of-large-listings-needs-a-quick-machine.md), so all of this part landed only with the next.

## Part 2: speed at the limits, and the rest of part 1

It is still store version 7.

### The floors

| | `8f6e57b7` | Now | Floor | Held |
|---|---|---|---|---|
| [A reboot](reboots.md): opens in; the longest call, s | 2.5 to 3.0; 3.8 to 4.3 | 0.5 to 1.0; 1.2 to 1.8 | 1.0; 2.0 | In three alternating runs. After a minute of lag it opened in 1.3. |
| With a quarter of a core: failed calls | 31,000 to 40,000 | 0 | 0 | Yes |
| [An outage](after-an-outage.md), medians: the longest call; failed | 29.5 s; 36,797 | 4.0 s; 0 | 7 s; 1,000 | Yes |
| [Full size](real-machines.md#j-to-m-as-it-is-deployed): answered | Spoilt by our script | 99.966%, none wrong | 99.9% | Yes |
| Full size: a reboot beside a lost zone | About 110,000 for two | 21,168 and 0; at a fifth of the size 0, 0 and 0, against 4,791 | A hundredth | **Not shown at full size** |
| [`concurrent`](the-turn.md) | | 5%, 5% and 0% dearer | 3% | **No.** It is the price of the short commit log. |

Of the goals, a turn of `day` is 4 to 9% cheaper, and 19 to 22% with `Unhurried`. `day` is 1.5 to 1.9 times PostgreSQL, and not 2.0. The processes' CPU fell by 6%, and not by half.
The work on a re-key's tail shows on one machine, and not at full size. The rare failure of `day` did not show in 46 runs. `day` and `concurrent` were timed at `d9716fee`, before the later changes to the client.

### What is fixed

- A restore keeps a batch whole while increments arrive. A touch hides no collision. Emptied founders that hear their cluster found no other.
- A repeat's epoch, a rolling restart beside a hung target, a fencing raise to 6, a put-back target after a restart, retries after a repair, and increments before wrong clocks.
- The listed bugs of the commands, and those of conversations but for a restore to before a prune, a message of 5 MB of quotes, and five false refusals.
- Found on the way: a large shard's backup never ended, a rebooted node led too soon, a control group's move to lost voters never ended, and a full link carried lapsed replies. The last was the test that failed one run in 30.

### What is open

These wait for store version 8, by an argument or a failed attempt in their files: a repair that tears a batch, its feed, a prolonged retention, zones of 3, 1 and 1 nodes,
a partial cut beside a reboot, named old packages behind a proxy, the old `lethe mcp`, and a restore to before a prune.

**This part's changes caused these, which `8f6e57b7` does not have:**

- A distant client whose link stalls again and again fails 3 to 9% of its reads. After a cut, a route that is 300 ms longer refuses calls for 10 s. Both come from the windows that keep a full link useful.
  Those stay, since an overloaded link or a starved client lost half of its calls or more without them.
- If the newest mark of a shard's evidence is lost at the target while the one before it is still there, a restore after a loss within 4 s undoes that erase. A tester had to put the older mark back by hand. It has no test.
- Perhaps: calls that wait out their time after a zone's return, and the control leader's trouble in a lost zone. Neither is traced, or has a test.

Six small gaps in the adapters and commands are only in their bugs' files.

### The testers

Each read one group of changes, tested it on real processes, and mended what it found. No second tester has tried those mends, but for the client's.

| Changes | Minutes | Finds | What held |
|---|---|---|---|
| The core, the start's promise and re-keys | 30 | 2; one is mended. Founders can still miss a cluster of `8f6e57b7`. | The promise check in four modes, with 87,757 calls. The promise's argument is sound, and a build that counts too early gave a stale read. |
| Clients, the commit log and backups' chunks | 30 | 3; one is mended, and one in part. Eight chunks at once never ended on a slow link. | Three promise checks, and 1.8 GB through kills and rolls |
| Restores | 20 | 5, mended. **Two revivals and two losses came from this part's fixes.** One mend reopened the false gap. | Moves beside splits, kills and backups |
| Adapters and commands | 24 | 7; four are mended. One lost a turn. | 64 of 65 scripts in three runs; the other holds once it accepts ADK's wrapper |
| The election after a reboot, and the lanes' windows | 15 | 1, open | 800 new seeds, and a promise check of 159,594 calls |

Before those mends the promise check held with `-backup` and `-repair`. With `-s3` only its fifth run was clean, in one chapter on cores of its own; the others had met older bugs, the checker's, or time limits on starved cores.

### Tests that were replaced

| Test | Review |
|---|---|
| The listing's bound, at a twentieth of its size | Weaker, since it passed without a default bound. Mended, and reviewed again. |
| The start's promise | Its check for a stale read could not fail. Mended, and reviewed again. |
| Calls for a dead shard; a re-key's allowance | Three checks had been lost. Restored, and reviewed again. |
| A journal after an adoption | Weakened, which hid a revival. Restored; the test that became an expected failure is not reviewed. |
| The simulator's delete of a policy | It excused `not_found` without a cause. Mended, and not reviewed again. |
| An older binary with less memory, now with 11 MB | As strict: it fails on `8f6e57b7`, and without its guard |
| Founders, the straight rise, the files of the commit log, and the adapters' | As strict. Nothing shows any more that 1,100 JavaScript tasks fit the default timeout. |
| A backup's first step, now of one chunk | Not reviewed |

### Costs

| Change | Cost |
|---|---|
| The short commit log | Up to half as many bytes again in a flood; a quarter more time for a bulk load; 2 to 4% of `concurrent` |
| A batch stays whole | With S3 30 ms away, an erase just after its owner's put takes 0.44 s against 0.17 |
| A repeat's epoch | While the target lacks an owner's erase, none of that owner's writes from Python or TypeScript is acknowledged |
| Founders listen | A founding takes up to 2 s longer |
| mem0's fixes | 0.3 to 1.2 ms a turn. The other adapters and both savers are within the noise. |
| Machines | 513 core-hours of clusters, and about 41 of quiet benchmarks |

More forms that `8f6e57b7` passes over were added: a time in a mark, fields in the bookmark, `home`, `disk.json`, probes and handed guards, a letter to voters, and mem0's anchors.

### Bad runs

- Our script left one node down in the old build's run at full size, which spoilt the only comparison on the same machines.
- The first full CI, at `333eada2`, failed one case, whose set-up the short commit log had outdated. Its first mend was landed though it still failed.
- Main was red for half an hour by two tests of the commands, and by seed 263, which showed an older bug.
- `.ci/overload` failed one of two runs, with a gateway at 63% where it demands 70.
- Twice a backup to SeaweedFS on two starved cores made no end within 150 s, once before the change to its chunks and once after. The logs were not kept, and it did not recur.
- The second full CI, at `ae8a03b7`, failed by seed 146, which showed [a bug of part 1](bugs/a-waiting-call-waits-again-for-each-look.md). Its fix came after the last tester.

## Part 3: store version 8

`623c70bf` is the last release of version 7. The scripts of the roll from version 6 hold there, and `test_roll_from_6.py` keeps three of them. `.ci/upgrade` rolls from it and from `8f6e57b7`, and back.

### What is fixed

| Area | Rules that now hold |
|---|---|
| Moves, from floor 8 | Voters change by [joint consensus](membership.md), in the control group too. `declare-lost` and `repair` heed a swap that is only logged. |
| The window | Older binaries stop at a mark before they open a store. Floor 8 fences the 0.7 packages and older command lines. What served floor 6 is gone, which was about 270 lines. |
| Entries, from floor 8 | Closed names outlast a re-key, an owner's templates go with their keys, and `found`, fingerprints and filters are right. One tenant's marks refuse fewer lines of another. |
| Repairs, from floor 8 | An erase takes its owner's latest records along, as [an escort](escorts.md). The feed and purged receipts outlast a repair. The drill has `repair`. |
| Restores | A lost mark undoes no erase. From floor 8 a backup keeps its retention, an outcome its epoch, and erases their proofs after wrong clocks. Two losses of increments after wrong clocks are mended. |
| At any floor | A join by id needs no control group. A distant client recovers from stalls. Batches that read keep within memory. A backup ends over a slow link. |

### What was built and undone

| Change | Why |
|---|---|
| [Sponsors](sponsors.md), for a death and an orderly reboot among three | A tester brought an erased record back in three ways, and nodes that were stopped in turn no longer served. |
| Fewer handshakes for a busy key at a gateway with TLS | It kept out a second key at the same address, and did not help the first. |
| mem0's anchors under a former name | A delete by that name then erased a memory that had been updated since. |
| A fence for every caller that names its process and sends no charset | It would have refused programs that follow the manual. |

### What is open

[The known issues](../docs/known-issues.md) have them all. They grew, since 32 bugs that had been filed as limits or only in the journal got a test and a row.
A move can still tear in rarer cases, among them the savers' conversations and imports whenever increments fail. Cut-off empty founders still found a second cluster; no attempt was made here.

**This part's changes caused or widened these:**

- A node that runs on a new disk only while the control group is down is unknown to receipts. `623c70bf` has that by `--peers`, and the join by id now has it too. That fix stays, since without it the cluster was down.
- After a repair, escorts can leave a thread's last messages without earlier ones, so that an OpenAI Agents session sends a tool's output without its call.
- A target that keeps failing to return the escorts' key delays erases, and so does a slow link: 9 of 403 were late at 300 KB/s, against none. The new reserve hangs a backup to a target of a few MB.
- [In ADK](bugs/adk-misses-some-deletes-beside-waiting-sessions.md), a turn can save a memory that a task beside it has deleted, and a job that deletes hundreds of sessions has appends refused.

The second tester of escorts would keep them "narrowly": each move that they still lose, version 7 loses too, but both attacks found new bugs.

Open with neither a row nor a test: beside nodes of version 7, `declare-lost` sees no logged roster; for a silent voter it cannot know the swap of an overtaken order; an old gateway skips the check of `--evict`;
an unconfined key's hand-made frames can escape its rate by `past_needed`; and a re-key of namespaces passes over a row whose name is damaged, which only checksums guard.

No fix was tried for zones of 3, 1 and 1 nodes, a partial cut beside a reboot, or the calls that wait after a zone returns. Floods of large writes, a replica that stays behind and a backup on full disks were tried or analysed, and stay open.
The control leader's two leads were built, but its choke was never reproduced, so nothing shows that they end it.

### The testers

Three began at once, and tested for 57 to 69 minutes, with their mends in between.

| Part | Finds | What held |
|---|---|---|
| The core and part 2's changes, with a record against the promises | 3, mended | 29 runs, about 1.17 million calls and over 1,070 faults. At floor 8 its backup runs judge less, since a lowered epoch ends the check of an owner's order. |
| Clients and connectors | 8; seven mended | 227,497 calls under 541 faults, 195 re-keys and 31 restores |
| The operator's tools | 3; two mended. One lost all increments. | 44 chained restores, 62 damaged targets, 18 repairs and 13 straight rises |

The last also stalled a backup to SeaweedFS twice, both times by that server: it ran out of volumes, or shared sockets with another.

Each group of fixes then had a new tester, for 30 minutes or more on real processes unless the table says otherwise. Every group but the stall's had caused or left bugs.

| Fixes | Finds | The worst | Mends tested again |
|---|---|---|---|
| Swaps | 2, mended | `declare-lost` amid a swap ended the control group. 225 aimed faults and 385,000 calls showed no wrong answer. | Yes |
| Escorts and repairs | 6; five mended | **A revival, a loss,** and conversations that could not be read | Yes |
| Restores | 3, mended | **Two revivals,** from the fix for prunes | Yes |
| Entries and the window | 3, mended | A filtered list kept floor 7's matches | Yes |
| Sponsors, the stall and the backup's pace | 5, all in sponsors | **Three revivals** | Removed |
| The escorts' mends | 8; five mended | **Two losses**, one with no fault, and erases that stalled | No |
| The packages, for 22 minutes | 6, mended; also four of the first tester's | An ADK turn saved another app's deleted session | Yes |
| Limits, and the join by id | 4; two mended, one undone | A batch lost its read of what it erased | Yes |
| The core's mends, for 24 minutes | 1, mended | **A loss,** from the mend for prunes | No |
| The packages' mends, for 23 minutes | 7; one mended, one undone | **A loss** in mem0, and deleted text in ADK | No |

Nobody has attacked the child's shorter rest or the repeated question of a trial, which came last.

### The last checks

Of 5,000 new seeds, in five ranges and with mixed versions among them, 4,999 passed. The other showed [a bug](bugs/a-lost-question-holds-up-a-new-target.md), and passes with its fix. They ran before the last three fixes.
The 20 scripts of the swap, the entries and the restores held three times at `ef617add`.

**The promise check did not hold there,** in one run each with a repair and with S3, on crowded cores (seed 7, 200 calls a second, 60 s). There was no time to confirm these readings, or to repeat the runs.

| Run | Violation | By reading the record |
|---|---|---|
| Repair | A put has the revision after an erase's batch, and the epoch before it | The target was away, and the erase unconfirmed, so this looks like the lowered epoch that the manual allows |
| Repair | Four keyed writes were taken for retries, though no write of their owners had been missed. The two that were shown are reopenings. | A needless refusal. It may be the price of the fix for second repairs. |
| S3 | Two checks in repeated batches gave "a wrong result" | Each has the revision and deadline of a put that had applied. The checker seems to have left that put out of its order. |

### Tests that were replaced

[Another page](eased-tests.md) has the older eased tests, and [one the promises](promises-restored.md): of 36 that were weaker, 21 hold, four hold but for one case, and 11 are listed as bugs.

| Test | Review |
|---|---|
| Those of floor 6, moved or deleted | Five checks had been lost, and are restored. The simulator demands no `needs_floor` any more. |
| The replica's, moved to floor 8 | Eight had lost their run at floor 7, and a planted bug survived a ninth. Restored. |
| The closed name, the audit trail, the mail that is lost, the collision; the shard's model of cursors | As strict |
| The drill's request that comes too soon | Rightly deleted. No step of the drill meets version 8's refusals. |
| Part 2's unreviewed ones | As strict, by reading, but for `move_test.go` |
| The batch whose memory grows, which now fills its room; the rollback's proof, narrowed to the re-key's names | Not reviewed |
| The simulator expects no escort on a full target or beside an overtaken upload | Eased. Its reviewer narrowed it, and 28 of 486 checks are still excused. |
| The simulator's history keeps an erase's shown epoch; a frail leader's move at both floors | Not reviewed |
| The benchmark's rest of 12 s | Not as strict. The cost that it omits has a row. |

### Costs

| Change | Cost |
|---|---|
| Swaps | One more heartbeat. A rejoin amid one needs every member of three. |
| Closed names | An owner's first write by a renamed name took 5.1 ms against 3.0, and needs a second shard. With two of six nodes paused, 18 of 40 such owners failed, against 11. |
| Escorts | Records reach the target even without increments. A repair is refused beyond 15 MB of them, which a busy owner wrote in 6 s. An erase just after a put got quicker on S3, from 321 to 113 ms. |
| Purged receipts | None is added while the target is away |
| A distant client after stalls | No call fails, but the slowest take 3 to 5 s, against 1.5 with `8f6e57b7` |
| Machines | None was borrowed, and no quiet benchmark ran. All figures are from a crowded machine. |

### Bad runs

- The work was gathered on a branch, which was red for most of an hour while the tests moved to floor 7. The deletion of floor 6 broke the simulator's old seeds, and the shard's model tests.
- The first run of the planted bugs left two uncaught: one by a seed that failed without it, and one that a swap hides.
- The first full CI, at `da369395`, failed by seed 1215, which showed [an older bug](bugs/child-rested-after-overtaking-its-parent.md) once more. It may be the batch that once lost its read outside any fault.
- The second full CI passed at `ef617add`. mem0's anchors were undone after it, five minutes past the time for the last change of code.
