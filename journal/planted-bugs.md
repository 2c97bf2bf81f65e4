# Planted bugs

**Problem.** Thousands of clean seeds prove nothing unless a wrong store would fail them.

| How to plant | Verdict |
|---|---|
| Switches behind a build tag | Puts test code in the product, in the very functions that must be easy to read |
| Random mutation | Most mutants are harmless or die at once, and none says which promise it breaks |
| Chosen edits, applied with `go build -overlay` | Chosen. An edit rots when the code moves, so a quick test fails when one no longer fits. |

A bug is not tied to a seed, since any change reshuffles the runs. The search stops at the first catch, and that seed
must pass without the bug. A catch under another promise does not count: it may be a false alarm, and one was (below).

## What the first run showed

Of 63 bugs, 15 survived 200 seeds and two never finished.

| Survivors | Cause | Cure |
|---|---|---|
| The lease rules | The probe of former leaders named no cluster. Since nodes began to refuse strangers it had been turned away unread, and was still counted. | It counts only a refusal by the leadership check |
| No fence on reads, or at apply | The lease check, a mere courtesy, refused old clients first, so the fence was never needed | Clients whose lapsed lease no node notices |
| The horizon of a repeat, a new leader and a fence | Replies were seldom held for most of their validity and no longer | Readers that hold each one to its last millisecond |
| Expiry that is not logged | The median of three clocks seldom goes back | All clocks swing together, with a read on either side |
| A rollback despite the fence | The operator asked once and never looked again | It polls to the end |

The two that never finished made Raft append and reject without end; one reached 14 GB. A run now has a budget of mail.

Random faults did not reach the late pre-votes: 0 of 700 seeds, even with links that flap and with faults that wait
for a vote. A scripted siege gave 1 in 700, and aiming it at a shard without owners gave 0 in 800. The trouble was
the other faults, which broke it up. One seed in twelve now has sieges and nothing else, and they show in 7 and 12 of 800.
Seeds with only disk and network faults did not do the same for three bugs in rejoining, which keep ordinary tests.

## Real bugs found on the way

- A mutant's timing made a filtered list go on across the end of a rollback. Its cursor named the next match, so a
  row in between, which matched only in the old layout, was skipped. The cursor now follows the last record returned.
- Fuzzing found that `0000-01-01T00:00:00+01:00` could be read but not written. As an admin call's not-after time it
  made the control group's leader panic.

## What they cover in store version 7

| Breaks | Bugs | Where they are |
|---|---|---|
| P1 Saved | 101 | Syncs, the commit log, write-back and segments, old disks and the witness, rosters, splits, snapshots, missing lifetimes, a fast clock, late admin calls |
| P2 Gone | 170 | The barrier, expiry and logged time, policies, the reply horizon, other names, derived records, purges, restores |
| P3 Linearizable | 83 | Leader leases and the promises behind them, the caches and filters, retries, batches |
| P4 Fenced | 19 | Close, drain, fence, the fence's horizon, the store floor, keys |
| P5 Proven rollback | 12 | Erased and overwritten rows, new writes, the audit, the point of no return |
| `live` | 106 | Refused reads, a replica that never catches up, a move that never ends, a lease that never lapses |

The simulator catches about a fifth. Each of the others names an
ordinary test, which must pass without the bug and fail with it. They are of four kinds:

| Kind | Example |
|---|---|
| In a layer that the simulator lacks: Pebble, the commit log, TCP, keys | `flush-overtakes-log` |
| Needs a store or a backup that was tampered with | `audit-ignores-gap` |
| No call of the simulator's can tell | `expiry-not-indexed`, `dead-rows-sway-scores` |
| Needs several coincidences, and so too many seeds | `match-by-length`, `empty-parent-replays` |

Lethe exists to prevent three of the bugs. The drill on real processes fails on each too:

```sh
go run $(go run ./internal/verify/planted overlay reader-skips-barrier) ./cmd/lethe drill
```

| Bug | Violations in one drill, as recorded at commit `2e2aee6` |
|---|---|
| `reader-skips-barrier` | 1,079 of P2 |
| `expiry-not-registered` | 3,202 of P2 |
| `rollback-restores-erased` | 1,273 of P5 |
