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

### Open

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
`LetheStore`'s merged search and its renewals, the pipe and the shared namespace in `docs/moving.md`, `LETHE_PEERS` against a command's own endpoint variable, and `--cluster ""`.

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
| Five tests of the saver, after its second fixes; the case `together` in `floor_test.go`; the status in the test of the last backup | A marker, one more request and a day's wait; the wait for the last replica is back; a due backup is not listed as complete | **None yet** |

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
