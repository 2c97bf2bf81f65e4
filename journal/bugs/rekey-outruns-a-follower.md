# A re-key kept a busy follower behind to its end

**How it showed.** The promise check, on nodes of 96 MB that shared three cores, broke promise 73 in about half of its runs: a node had not caught up
after 60 s, and often not after 150 s (`tls`, seed 3006; `brisk`, 3007; `hung`, 3001). It did so at half the clients' rate too, and without faults. No answer was wrong.

**Cause.** Each leader paced a re-key by its own rate and its own commits, which need only the faster majority. A node that mostly follows
had to apply the batches of all its leaders, and nothing waited for it.

**Fix.** A voter that is about 1 s behind in any shard says so with its answers to heartbeats (`internal/node/laggards.go`). Its leaders then rest for 1 s between
the batches of a migration or a conversion in the shards that they share with it. The rest halves for each second without that word, and ends after five.
A node whose disk is stalled or full does not say it. Writes, erases and sweeps do not wait, and no entry changes. The word is a new topic of mail, which older
binaries neither send nor read, so beside them the pace is as before.

**On real processes.** The machine was busy throughout. Of three nodes, one was stopped for 190 ms of every 200, while 120,000 rows were re-keyed at the default pace:

| Two runs each | Before | After |
|---|---|---|
| Longest refusal by `can-stop` | 59 s; 26 s | 3.4 s; 2.8 s |
| The re-key | 70 s; 129 s | Not done when the run ended at 100 s; 101 s |

The promise check's slowest catching up in each run is below. It is weaker evidence, since two of the three runs without the fix held too.

| Run | Before | After |
|---|---|---|
| `tls` 3006 | 12 s; 125 s when it first showed | 23 s |
| `hung` 3001, half the rate | 41 s; over 150 s when it first showed | 9 s |
| `tls` 3106, half the rate | 84 s | 10 s |
| `brisk` 3007 | Over 150 s when it first showed | 21 s |
| `upgrade2` 3005 | 67 s when it first showed | 41 s |

`tls` 3006 broke promise 69 both before and after, with 109 s and 51 s until all shards served.

**Cost.** Beside a node that lags for good, each leading node logs one batch a second: usually 64 rows, where the default pace is 2,000. A tester saw a re-key take 91 s instead of 11 beside a node in a crash loop.
One moment of lag costs a re-key up to 5 s. With three healthy nodes on three cores, `lethe bench --rekey` took these seconds, in alternate runs, with no wrong answer:

| | Before | After |
|---|---|---|
| Re-key of 30,000 rows, default pace | 6.6; 7.3; 6.4 | 6.6; 8.1; 7.7 |
| Its rollback | 6.4; 6.6; 6.3 | 6.4; 6.7; 6.3 |
| Re-key of 200,000 rows, `max` | 11.2; 11.4; 21.8 | 9.2; 11.9; 17.6 |
| Its rollback | 11.9; 12.0; 16.8 | 9.1; 14.3; 17.1 |

The third runs at `max` shared their cores with other clusters.

**What failed.** Going back to full speed 1 s after the last word of lag. Each burst put the test's follower behind again, for about 7 s of every 9.

**Left open.** [Clients' writes alone](busy-follower-stays-behind.md) can still keep a follower behind.

**Tests.** `TestABusyFollowerKeepsUpWithARekey` fails without the fix: after 8 s behind, its follower still lacks 38 entries. `TestALaggardSlowsARekeyOnlyWhileWaitingCanHelp`,
`TestAFullFollowerDoesNotAskLeadersToWait` and `TestALaggardSlowsAConversionButNoErase` hold the bounds.
