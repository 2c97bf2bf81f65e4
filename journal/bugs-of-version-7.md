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

### What is open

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

Each group of fixes then had a new tester, who tested for 20 to 35 minutes and mended what they found. Nearly every group had caused new bugs.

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
