# The bug round

This round fixes bugs and adds no features. It begins at `84f2faaa`, store version 5. The ids are those of the round's list of known bugs.
The README's known issues list what is open, with the tests. Each fixed bug has its page in [bugs](bugs).

The work that followed `84f2faaa` and was never released is kept in `ca2e42d8`, which the next commit takes out again.

## Part 1 of 4

No logged entry applies differently, and there is no store version 6 yet.

### Fixed

| Group | Bugs | Attacked by |
|---|---|---|
| CI's disk | K87 | Nobody. Free space fell by at most 5 GB in four readings during a whole run, beside other work. |
| Batches and applying | R1, E1, R2, S1 | The tester of the engine's fixes |
| Full disks | S2 (K42, K88), S6, S7, D1, S8, K44, K45. New: touches of long ancestors, and shedding that overtook a commit. | The testers of the disks' and the operator's fixes |
| Threads and names | B1, B2, B5, O2, D3, D2, K23 | The tester of the re-keys' fixes |
| Policies, keys, the last backup | K17, K18, K27, K32 for keys of one owner, K4, and so N3 | The same |
| The same memory | F2, F3, H1, H2, H3 | The tester of the clients' fixes |
| Clients and the gateway | C1 to C3, C5 to C11, D4, K24, K25, U12, U13, K21, K28, L16 | The same |
| `LetheSaver` | L1 to L15, L17 to L22, U1 to U10, U14, U15, D5, D12, K29. L7 only within one process. | The tester of the saver's fixes |
| Commands | N1, N2, N5, N8 to N11 | The tester of the operator's fixes |

Three stored or sent things changed, and `84f2faaa` ignores each: two keys that count a store's ingests, the object `abandoned` at a target, and the deadlines in a ranked reply.
[What the fixes cost](cost-of-fixes.md#after-store-version-5) has the timings.

### Open at its end

- **Losses and revivals that wait for version 6:** imports of threads (O1, O3 to O8, D8, D15, K15, K16), restores (K19, D7), runs (K5, K9, and L7 across processes), K1, K7, and threads that are already merged.
  Puts into some threads are refused after a re-key; [the plan](threads-in-version-6.md) ends that.
- **Losses, revivals and wrong answers that need no new version, and were not tried:** K2, K3, K6, K11, K12, D9, D11, N4, N6, N7, K34, and the callback handlers of issue 51.
  K26 was looked at: a refusal would stop all of an owner's searches after a change of model, and a sign in the reply is a new form.
- **C4.** A lookup would not be final, since the first copy can apply after it. A final refusal must be logged.
- **New and open:** [a node stopped on full disks](bugs/full-disks-beside-rekeys-stop-a-node.md); a large guard stalls after a few re-keys; a false `not_repeatable`, which H3's fix caused;
  a store's zero embedding; a cursor that names no owner; three cases beside the released saver.
- **No tester has attacked the last fixes:** the wait for the last full replica, a due backup's status, `fd652d02` and `914ee9e4`. The second fixes of the saver, the disks and a node's start had only their scripts run again.
- The five runs of each script were made on the fixes, and not again on the final commit.
- The simulator checks only the pool of jobs for idle holders, not the gates, and 340 seeds did not show R2. A unit test does.
- The outages of issue 54, and the eased tests and the documents' contradictions of issue 55.
- The README's last list has no tests. Five tests are marked as races, and may pass.

**From the unreleased work.** Taken over: the saver's revival through subgraphs. Its fix for full disks is replaced by the floor.
Not taken over yet: the five fixes for starved nodes (`journal/starved.md` there, one of which is H4), which may have made `.ci/spiral` fail, and the snapshot whose receiver restarts.
Its last notes named those, `.ci/overload`, and links short of bytes; the README lists each. `restore --until`, increments and the slow re-key beside a laggard belong to its features.

### Testers

| Part | What held | Finds |
|---|---|---|
| The core, at the release | About 450 starts with I/O errors, and 78,000 reads | A damaged manifest dropped a snapshot, and the loss spread. An I/O error locked a lone node out. Both are fixed. |
| The operator's tools, at the release | 8 runs of backups and restores under 98 faults; 60 variants of an import | K4 again, after a late restore |
| A record against the promises, at the release, with TypeScript, the stores and MCP | 227,389 calls and 391 faults, with only H1. Purges, upgrades and overload were not judged. | `forget_memory`; TypeScript's filters. Both are fixed. |
| The engine's fixes | 533,000 rows beside a released node, with `-race`; 2,416 equal digests in the last run | 2 in guards. The crash loop is fixed, and the stall is open. |
| The clients' fixes | 40,000 reads over old and new nodes and gateways | 6, of which the fixes had caused 2. Four are fixed. |
| The re-keys', policies' and backup's fixes | 372 random re-keys; 18 large ones with kills | 5, of which a fix had caused 1. All are fixed. |
| The saver's fixes | 260 random histories; 3,400 rounds from five processes | 5, nearly all new. Three are fixed, and two in part. |
| The disks' fixes | 235,000 calls with filled disks and kills | 3, all new. All are fixed. |
| The operator's fixes | 282 power losses and 155 kills, with no false damage | 3, of which the fixes had caused 2. All are fixed. |
| The fixes of those finds | 20 of their scripts, once each | 4. Two are fixed. Open: K32 for a prefix that a re-key spells out, with the undoing beside a longer one; and a list of 1,000 due backups. |

Leads that are left: `--quorum-reads`, missing evidence in a rollback, a rejoin during an install, reordered links, K40, upgrades with TLS or S3, drains and splits beside a node that sits out,
`LetheStore`'s merged search and its renewals, the pipe and the shared namespace in `docs/guide/moving.md`, `LETHE_PEERS` against a command's own endpoint variable, and `--cluster ""`.

### Tests that were replaced or changed

| Test | Why | Review by another |
|---|---|---|
| `TestReplicasThatFilledTogetherWaitAWhileForTheLast`, deleted and back unchanged | It pinned the 45 s that the floor was to replace. | The review agreed with the deletion. Both were wrong, as a bad run below shows. |
| `TestAFullTargetIsFreedByItsRetention` | It demanded K4. | The old one was wrong. The new one missed the pile of abandoned backups, which now has two tests. |
| `overdue_test.go`, `confined_test.go`, `names_test.go` and `doubts_test.go` | They began a re-key that is now refused. | As strict |
| `TestALapsedReplyShowsTheDeadlinesOfItsFollowUp`, two tests of strangers, one framing, and `1n` in TypeScript | They demanded H1, K24, U13 and K25. | Rightly replaced. The review did not name the framing. |
| Six tests of the saver | More requests, and no pruning of deltas | One is looser in total bytes, as emptying requires. One no longer prunes deltas. The others are as strict. |
| The simulator's operator, and a new cause in the checker | The new refusals of policies and re-keys | Slightly looser: the cause for a re-key ignores lifetimes. |
| `idempotency_test.go`, `tenants_test.go` | A miss erases once; a key is made later | As strict |
| Two new rows of `check_caps_test.go`, turned round | The drill sells a tenant into a prefix that has a key. | Weaker. That case is now an open bug, with its test. |
| Five tests of the saver, after its second fixes; the case `together` in `floor_test.go`; the status in the test of the last backup | A marker, one more request and a day's wait; the wait for the last replica is back; a due backup is not listed as complete | In part 2. The status was wrongly eased, and the case `together` was needed. Both are back. |

### Bad runs

- Work stood still for about 40 minutes, so the first three testers covered little.
- Main was red for three minutes after the checks of policies landed, and the drill failed on it for half an hour: the first rules refused polling a delete, and moving owners into a tenant's prefix.
- The first CI ran beside all other work, at a load of 60 to 100. Besides the drill, one planted bug survived behind a new second guard, and now takes both away.
  `TestMailLeavesAtOnceAndWaitsInOrderForRoom` had its connection reset, and an earlier run of `TestEveryNodesGatewayServesEveryOwnerAndNamesItsLeader` found one leader only. Neither was traced (K92).
- The second CI ran each step but the planted bugs. `TestErasesFreeDisksThatSmallValuesKeepFull` failed, as a node stopped: the floor alone had not fixed K88. With the wait for the last replica it passed 8 of 8 runs side by side, with 65 MB free at the least.
  Seed 42 of the simulator found a due backup listed as complete that the target did not have; the claim is removed, and the order of events was not traced. `TestSameDirBringsDataBack` found its port taken.
- One run of R1's script ended in a panic of its own code, and its log was lost.
- The record of requests after the fixes: seed 401 rolled from `84f2faaa` with backups, and had no violation in 69,739 calls. Seed 402, on full disks, had the stopped node above in 73,088.
- The first timing of the saver was given too little time, and measured nothing.

## Part 2 of 4

Store version 6 exists, version 5's logs are frozen, and the window is floors 5 and 6. `testdata/store-6.zip` is from its first commit, and must be written again once its forms are final.

### Fixed

A star marks what needs floor 6.

| Group | Bugs | Attacked by |
|---|---|---|
| The window | K1; K7, K45, K56, K67 and K75 went with floor 4 | The tester of the upgrade. K56 and K75 were not run. |
| Threads | Puts after re-keys\*, merged threads\*, B4\*, B6, D6\*, D10\*, D14\* | The tester of the threads' fixes |
| Restores | K19\*, D7\* | The same |
| Imports | O1, O3 to O8, D8, D15, K15, all\*. Floor 5 refuses most of them. | The tester of the imports' fixes |
| The target | K2, K3, K11, K12's backup\*, K63, D11\*, N4\*, U11, 1,000 due backups\* | The tester of the target's fixes |
| Runs | K5, K6 for threads and pools, K9 for 10 minutes\*, L7\*, D9, K26, zero embeddings, callback handlers, and three new ones of the saver | The tester of the runs' fixes |
| Lists and commands | S4, B3\*, D16, cursors\*, the false `not_repeatable`\*, five of the six untrue sentences, commands that took another cluster | The tester of the lists' fixes |
| Stalls | S3, S5, F1, H4, H5, N6, N7\*, D13, K40, the large guard, slow entries on the loop, an owner's queue at the gate | The tester of the stalls' fixes |
| Full disks | A node that sat out and filled its disk, a burst's 45 s, repairs onto a full node | The same |

K22's fix was undone, since it hung on a real store. Fixed in part: C4 (only `below_floor`), K34, K71. [What the fixes cost](cost-of-fixes.md#store-version-6) has the timings.
The fixes added to the HTTP API: `erased_within_seconds` with `last_erase`, `embed`, and `confirms_earlier_pages`. The Python connectors wrap `Thread.start` and `ThreadPoolExecutor.submit`.

### Open at its end

- **Losses:** K12's expiry; threads that the release split; a restore of an older backup after a restore; K19 for shortenings below floor 6; a prune beside the released saver.
- **Revivals:** K6 through a program's own worker or a future's callback; K9 after 10 minutes; L7, K9, O5 and O8 at floor 5; a delete just before a run's own; a policy from a backup of version 1 or 2; over 128 import marks.
  K16, and K2 if all running nodes see the clone, have arguments that no fix exists.
- **Caused by this part's fixes:** that policy; the marks; lists that wait for the target during an upgrade from floor 4; a worker thread that refuses a returning user for 10 minutes.
- **Not tried:** K37, K41, K43, K47 to K51, K53, K55, K57 to K62, K69, K70, K73, K74, K32's prefix, `.ci/overload`, `.ci/spiral`, K78 to K86, the documents' contradictions, and three of the unreleased fixes for starved nodes.
  Nor were four new ones of backups: a wild clock with S3, whose fix could not be checked; a killed leader's part; `verify` beside a re-key; the alert without a first backup.
- **No tester has attacked** the testers' own fixes, nor the wait of `lethe backup`.
- Issue 50's five runs of each script were not made. One short `lethe drill --faults all` held. Over 20 entries of the README's last list have no test.
- **Sentences that promise less than before,** by a reviewer: a copy that its source has renewed may return; a read-only original of a lone node; a restore that names its backup accepts clocks that are behind; backups outlive their retention after a stop;
  the audit trail lacks calls that are refused before the log; a run may save elsewhere what it read before its own delete of a thread.

### Testers

| Part | What held | Finds |
|---|---|---|
| The core | 737,000 calls, with `--quorum-reads`, reordered links and kills at installs | 3 of full disks, all from part 1's fixes or missed by them. Fixed. |
| Clients and connectors | 8,896 turns of the saver and 40,904 calls of TypeScript and MCP, under 64 faults | 5, with two revivals that part 1 had caused. Fixed. |
| A record against the promises, and the operator's tools | 630,958 calls in 8 runs, with no loss. It judged 110 of the 246 promises, many in part. | 7. K40 and two others are fixed. |
| The threads' and restores' fixes | 24,000 seeded chains of restores, and five real ones | 4, of which the fixes had caused 3. One is fixed in part, the others whole. |
| The target's fixes | 55 kills and pauses, with the release mixed in | 6, all caused by the fixes, with two revivals. Fixed. |
| The runs' fixes | LangMem, the pools, an owner with 34,000 erases | 7. Four are fixed, and one in part. |
| The upgrade | 120 random histories on versions 1 to 4; 991 policies | 3, all caused by the fixes. One is fixed. |
| The imports' fixes, for 13 minutes | 14 of 15 scenes | K34's fix had caused a revival. That is fixed, and K34 is open again in part. |
| The lists' fixes, for 10 minutes | Listings, cursors across the raise, the fence | 1, which the release has too. Open. |
| The stalls' and disks' fixes, for 18 minutes | 200 re-keys of four kinds; 9 revocations. It could not make an entry slow. | At floor 5 a refused batch can name the wrong operation. Open. |

That tester also recorded 441,685 calls at `862d3874`, with seed 601 twice (a roll from the release, with backups) and 602 (full disks), and saw no loss or revival.
The unchanged checker fails those runs: it does not know K5's refusal, or that a wiped disk must be declared destroyed. With both taught, only the wrong operation was left.
Its lead: a node reports new keys before it has synced them, so a power loss may undo what K40's fix counts.

### Tests that were replaced or changed

| Test | Why | Review by another |
|---|---|---|
| Those of serving at floor 4, and eight of `doubts_test.go` | The window moved. | Rightly deleted or replaced |
| The checks of a call that comes too soon | The same | Wrongly deleted, and back |
| The oracle of policies; the upgrade drill's guarded writes | Policies are restated. | **Eased:** it excuses misses by a policy in doubt, and the drill sends no guards. |
| Tests of a put-back item, resent puts and mixed embeddings | They demanded K5, K9 and K26. | Rightly replaced |
| Four of imports | They demanded K15, or a skip. | Rightly replaced. One is narrower. A change to the model's oracle was not judged. |
| The mending of merged threads | It had lost floor 5. | Put back |
| `laggingTarget`, `rig.rebuild`, the audit trail's dates, the page of namespaces, two exit codes | New forms | As strict, or rightly replaced |
| A run's workers; a run that has yet to read its thread | `Queue.get` is not wrapped; a run may start a thread over. | Rightly replaced. The dropped case is an open bug. |
| The planted conversion, and the test of the last backup, both from part 1 | | Wrongly eased, and mended |
| `TestEveryNodesGatewayServesEveryOwnerAndNamesItsLeader` | Its load gathered the leaders (K92). | Rightly replaced |
| `TestJoinedReadsThatRunOutOfTimeNameTheCause`, 3 s for 500 ms | On a busy machine it got "the caller stopped waiting", with no failed try to name. | **Mildly eased.** It should wait for a failed try instead. |

### Bad runs

- Work stood still three times, once for 36 minutes. So the first full CI began late, and the last three testers had under 20 minutes.
- Main was red four times, for 4 to 19 minutes, and its lint for an hour.
- The first CI had one lint error, and one planted bug that no longer built. Its last steps were run apart, and `.ci/s3` failed on K22's fix, which had met only a mock. That step was red on main for over an hour.
- A roll from the release failed 247 calls (seed 506), and one recovery took 48 s. Both ran at a load of 100 to 150, and neither repeated.
- Twelve copies of a client's test on one core printed nothing for ten minutes. That was not traced.

## Part 3 of 4

### Fixed

A star marks what needs floor 6. `testdata/store-6.zip` must still be written again, since floor 6 has gained forms.

| Group | Bugs | Attacked by |
|---|---|---|
| Backups | K22, an older backup after a restore\*, K11's read-only original, a named backup's slow clocks, a leader that alone lacks the target, `verify` beside a re-key, a killed leader's part, the first alert\*, a repeated restore | The tester of the backups' fixes |
| Shards and names | Threads that one re-key split\*, 128 import marks\*, copies of a large renewal, a batch's first failure, misspelled re-keys and policies, K32 for a whole prefix, erases and guards after many re-keys | The tester of the names' fixes |
| New in the core | An import that made nodes panic, refusals that were forgotten, two re-keys past K18's check; K50, and the keys' sync | The same |
| The raise's pass | One revival and two losses\*; a full node that sat out a split; a follower without evidence | The tester of the threads' fixes |
| Clients and runs | C4, a run's own delete\*, futures' callbacks, ten new ones of the saver and the guard | The tester of the clients' fixes |
| Outages | K37, K47, K48, K59, K62, K53 at gateways, a slow entry beside backups | The tester of the outages' fixes |
| Operators and disks | An import's order\*, a mistyped `--dir`, a backup that was deleted by hand\*, the 45 s, one owner's reserve | The tester of the operator's fixes |

Fixed in part: K41 (63 calls a second on links for 500, now 354 to 386), K57 (not for large batches), K53 at nodes, a policy from an old backup, lists during an upgrade, a stranger at most addresses.
Not reproduced, and so struck without a fix: K43 (0 of 110,530 calls failed), K49 (two runs, on smaller nodes than showed it) and K58 (`.ci/spiral` passed four of four).
The fixes added the flag `--clocks-were-ahead`, the header `Lethe-Direct` and the field `erased_before_epoch`. [The saver is 46% slower](cost-of-fixes.md#with-the-fixes-of-outages) than in the release.

### Open at its end

The README lists all of it. Four entries there have no test.

- **Losses with a fix left to try:** threads that several re-keys split (32 of 9,582 random puts missed a record, not traced); the export of a split thread; a restore from before the raise of a thread that was then shortened; an older backup behind a damaged manifest; a damaged manifest after the release's snapshot.
- **With an argument that no fix exists, or a failed attempt:** K12's expiry, K16, K2 for all nodes, K6 through a worker or an untraced `Runnable`, K9 after 10 minutes, a prune beside the released saver, K51, K50 with TLS, changed owner templates.
  K60, K70, K73 and K74 were each built, and not kept. K61, K69 and K71 were only reasoned about.
- **Outages:** K55, for which two of the unreleased fixes are still untried; K53 at small nodes; `.ci/overload`.
- **Caused by this part's fixes:** an asyncio task that a listener starts is held to its run for good; one tenant's flood of marks refuses others' imports again; large reads beside batches that wait for the target; a start takes 10 s with one stale address; an old version's first start that was killed is refused.
- **Sentences that promise less than before,** by a reviewer: "did not apply" speaks for a proxy's last copy over plain HTTP; service needs two clocks that agree; a rollback goes on if evidence is lost after its check; full disks may call off a long read;
  LangGraph's routes cut a query; a slow follower holds up bulk work. The last five end contradictions of the manual by its weaker side. Nothing measured K46 again.
- Leads: TypeScript's handlers are proxies; a flapping mount moves shards at each flap; a user called `shared` blocks a re-key of `memories/shared`; saved conversations block a re-key of owners that renames a field.

### Testers

| Part | What held | Finds |
|---|---|---|
| The core's fences and topology | 8 fault runs with 38,507 writes and 90 rollbacks; 138 random histories | 8, of which the round's fixes had caused 6. Seven are fixed, and one was a sentence. |
| Clients and connectors | 119,986 reads under 174 faults; 71 histories equal to `PostgresSaver`'s | 10. Fixed, one in part. |
| A record against the promises, and the operator's tools | 1,145,556 calls in 19 runs; variants of nine kinds of file. Of the promises 128 held, 8 broke, and 110 were not judged. | 4, two from the round's fixes. Fixed. |
| The backups' fixes | Cut, flapping and hung mounts; 30,000 simulated chains | 4, with a revival that a fix had caused. Fixed. |
| The names' fixes | 1,200 refusals beside the release, with equal digests | 4. Three were the fixes' own, and are fixed. |
| The threads' fixes | Merged threads waited up to 3.6 s at a million rows. Seeds 775 and 801 recorded 123,675 calls, with no loss or revival. | 5, none from those fixes. Three are fixed. |
| The clients' fixes | Real nginx; imports, restores and the released saver | 7 fixed, of which the fixes had caused 3. One more that they caused is open. |
| The outages' fixes | 34,932 puts through 15 rounds of faults; 30,000 silent connections | 3, all from the fixes, one a loss. Fixed. |
| The operator's fixes | Six scenes of imports; directories of versions 1 to 5 | 2, both from the fixes. One is fixed. |
| The testers' own fixes, for 11 minutes | 41 runs around a restore; 20 large saves beside deletes. It only read nine of the commits. | None |

Nobody has attacked `f4ca34f0`, `102abba7`, `dbe48477`, `1a71ce1b` or the pace of handshakes.

### Long runs

| Run | Commit | Result |
|---|---|---|
| Issue 50's 22 scripts, five times | `3d65e054` | All held. |
| All 136 scripts, once | `3d65e054` | 134 held, and K16 showed. H4's could not fill its nodes on crowded cores, and held when run again. |
| 10,000 plain seeds from 11,000,000 | `3049465b` | Three failed the simulator's own limit for setting a target. Two were traced: it had run out before the first try. |
| 10,000 harsh seeds from 1,005,000,000 | `9b90516c` | Two failed: a late seal, which is fixed, and K57's rest. |
| 3,000 harsh seeds from 1,006,000,000 | `1a71ce1b` | One failed with the words of K57's rest. A seed of CI can meet that after any change. |
| `lethe drill --faults all --duration 20m --nodes 5` | `c8f42588` | 730,867 calls, and every promise held. |

### Tests that were replaced or changed

| Test | Review by another |
|---|---|
| K77 | The test of an untraced `Runnable` is back, as an open bug. K1's went with floor 4. |
| K78 | The first demands service again. The second stays, since no safe way exists. |
| K79's burst, K80, K84, K86's rounds and raise; the oracle's policies in doubt; joined reads; the checker's caps | As strict as they were. The drills now send guards, though empty ones. |
| K85 | 300,000 rows again, in twice the time. As strict. |
| K81; K86's slices, at 0.66 s | The old bounds were wrong. K81's new ones are 1 to 7%, where it had 0.2%. |
| K82; K83, and K79's full followers | The first was wrong, and the others' subject has gone. |
| K92's three | Changed without a reproduction. A second reader found two eased, and tightened them. |
| Two that [failed on a busy machine](bugs/two-tests-on-a-busy-machine.md); the simulator's limit for a target | Right |
| The racy bucket's mock; `bench.send` | **Eased** to suit their fixes, and put back. The first hid a bug. |
| Mocks that gained `Lethe-Direct` | Right, but they hid that TypeScript never asked for it. |
| `TestOnlySmallRepliesNeedNoTurn`, a job that is called off, a row of the keys' table, the tests of leaps | Rightly replaced, or as strict |
| An imported thread's order; `kept.load`; `sendScreened`; K92's two tightened ones | Rightly replaced, or as strict |
| Four tests of threads that now wait for the raise's pass, or put before it | Not reviewed |

### Bad runs

- The load was mostly 100 to 200, and once 700. One `.ci/upgrade` had an `outcome_unknown` in a planned restart (seed 72009), one recovery took 57 s (seed 718), and seed 775 stalled twice. None repeated, and none was traced.
- `.ci/overload` passed 2 of 14 runs beside that work.
- Main was red for some minutes when an operation grew, and a seed of the simulator's flood failed for a while.
- The first full CI, at `3d65e054`, failed one test: K37's fix took a node past its memory.
- The second let a planted bug survive: K86's test of rounds had ended between two ticks for its sake. It now runs both lengths.
- One test's node got a SIGKILL at its start, from no known sender.

## Part 4 of 4

Work stood still for well over half of this part, once for over 40 minutes. So several finds have had no attempt, and some of the last checks were not made.

### Fixed

A star marks what needs floor 6. `testdata/store-6.zip` is written again.

| Group | Bugs | Attacked by |
|---|---|---|
| Threads | The export of a split thread\*, a restore of a mended one\*, a newer and then an older restore\* | The tester of the last server fixes |
| | Parts in several lifetimes\*; a put at floor 5 that ended another thread's record | Only read |
| Restores | An older backup behind a damaged manifest | The tester of the last server fixes |
| Guards | A name that was rolled back\* | The same |
| Runs | A flat config, a JavaScript agent, a message history, a run's overlapping deletes | Only read |
| Clients | A false `NotFoundError` in the release's thread, a fork after a prune, a timeout that was overrun, `retry_after_ms` | Only read |
| Outages | K57's rest for all but large batches; callers without a key at TLS handshakes | Nobody |
| Operators | The status named one of a lost node's disks | Nobody |

An erase by `{owner}` of a conversation under the owner's own name is fixed only in part. The [flaky test](bugs/a-test-kept-its-leaders-from-gathering.md) of part 3 was its own cause.

### Open at the round's end

The README lists all of it. Seven entries there have no test.

- **New, with no attempt:** a raise beside an open re-key, which is a loss; two revivals by guards at floor 5; that erase by `{owner}`; a moved founder's receipts. The round's fixes caused the first, the erase and the receipts.
- **Losses with a fix left to try:** threads after nested re-keys (41 of 1,500 random histories); the export of parts with two deadlines; a damaged manifest after the release's snapshot.
- **Tried in this part, and not kept:**

  | Bug | Attempt | Why not |
  |---|---|---|
  | A deleted run's text after a restore | Derive values from a marker of their run | A thread that the released saver had continued became unreadable. |
  | A listener's task is held for good | A time limit, as threads have | A late summary came back after an erase. |
  | The release's restored thread whose runs were deleted | Take its mark's erase as the sign | The deleted text stayed, in silence. |
  | Large reads beside waiting batches | A room of their own | Its test did not end in 70 s, with or without it. That may be a stall. |

- Part 3's other open bugs are as they were.
- **Leads that may be losses or revivals, and were not examined:** in 6 of 440 histories a write moved the deadline of a record that seemed to lie outside its thread, one at floor 6;
  an import may miss erases of an ancestor whose name was rolled back, or at floor 5 after 4,096 erases; after a run's own delete, another's later one does not stop its puts to the store;
  after a restore beside racing exports, older files changed 110 records.

### Testers

| Part | What held | Finds |
|---|---|---|
| The core | 277,967 lists, 157 re-keys and 221 faults, with equal digests; 428 of 440 histories | 3. One is fixed from floor 6. |
| Clients and connectors | 160,194 calls under 32 faults; the docs' examples. Of 53 promises 41 held, 8 broke and 4 were not judged. | 7. Fixed, two in part. |
| A record against the promises, and the operator's tools | 396,031 calls in 8 runs, with no loss or revival. It judged 125 of 246 promises. | 2, of receipts. One is fixed. |
| Part 3's last server fixes | Seven commits on real processes. Six more had only unit tests or a reading. | 1, from the pace of handshakes. Fixed. |
| Part 3's last fix of threads | 360,000 rows across the raise, with kills and a restore | None |
| Part 3's last fixes of clients | Six of nine commits | 3, all from those fixes, one a revival. Fixed, one in part. |
| The last server fixes | 120 histories through three restores; 11 sequences of re-keys | 1: the erase by `{owner}`. Open. |
| The last fixes of clients | It only read them, and ran nothing. | |

The record ran again on `fb02e9e6`, after which only tests and documents changed. Seed 950 rolled from the release with backups, and had no violation. Its checker was taught three documented changes.

### Tests that were replaced or changed

| Test | Review by another |
|---|---|
| Part 3's four of threads | Three are as strict. `TestARestoreKnowsThatTheRaiseHasPartedARecord` was **eased**, and a new test has what it lost. |
| Part 3's of rounds and of prunes; the quota's | Stricter |
| The two hung disks; `useTarget` | As strict |

### Bad runs, and checks that were not made

- The full CI passed at `a6ebb2f8`. At `fb02e9e6` it stopped at a type error in two new cases, with no time left for a whole run.
- `.ci/overload` passed twice on an idle machine, and failed a third run beside other work.
- Not made on the final code: the timing against `84f2faaa`, new seeds of the simulator, the long drill, the known bugs' scripts, and a whole reading of the manual. Part 3 has the latest runs.
