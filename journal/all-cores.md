# A node's writes on all its cores

One loop looked for, evaluated, committed and answered every write. With puts alone, a node on six cores used 1.7 of them.
Even with the look gone, its loop took 32 µs a put: 10 to evaluate, 7 to commit and 5 to answer.

The figures are from a shared virtual machine. One node with 12 shards had six cores, and `lethe bench --lists 0 --gets 0` had three others,
for 4 or 5 s, with 10,000 owners drawn by Zipf's law. No answer was wrong. **One build gave 81,000 and 121,000 puts a second within two minutes,**
so a single pair shows only large gains.

## What each step gained

Each row is neighbouring runs, with one client process and 1,024 puts at once. Other changes came between the rows, so they do not multiply.

| Step | Thousands of puts a second before | After |
|---|---|---|
| Look for the put's name where the request arrives | 21.6, 22.7 | 25.9, 26.1 |
| Long runs as jobs, with one commit for a run | 31.2 | 50.0, 54.7 |
| A budget for the loop's whole turn, runs of 128 rows, and fewer probes for cold entries | 60.7 | 67.6 |
| A leader copies an entry into new memory once, not three times | 37.6, in a bad minute | 57.1 |

The last pair also spans other commits, and is mostly noise. By the profiles, proposing and appending fell from about 4 µs of the loop to 2.

With three client processes of 700 puts each, in turn:

| Build | Thousands of puts a second | The node's µs a put | Its cores |
|---|---|---|---|
| `6314015` | 30.1, 35.3, 35.7 | 58, 50, 50 | 1.7 |
| All of the above, with logged effects and the cheaper request ids | 118.0, 80.8, 120.6 | 32, 36, 32 | 2.9 to 3.8 |
| And screening where the request arrives (`19ac8217`) | 100.4, 102.2, 112.0 | 39, 33, 36 | 3.5 to 4.0 |
| And a long run's answers off the loop (`4bfc2042`) | 100.8, 119.1, 111.3 | 38, 34, 37 | 3.8 to 4.2 |
| That build with every warm run on the loop | 73.1 | 32 | 2.4 |

The two last moves showed no gain, and the first needed a subtle rule for when its verdict still stands. Both were removed. With the first, the loop took
6 µs a put and was busy for 70% of the time. They may pay on more cores, once the loop is full again.

## What it costs elsewhere

On three nodes that share three cores, `bench/compare --shape concurrent --case puts` gave these puts for a CPU-second. The first build peaked
with 1,000 puts at once, and the others with 4,000. The gain includes the logged effects and the request ids. Where runs apply made no difference that shows.

| Run | `6314015` | Jobs from 16 entries | From 64 | Only for the disk |
|---|---|---|---|---|
| First | 8,502 | 12,745 | | 13,166 |
| Second | 11,580 | 17,473 | 17,099 | |

A lone put, in µs of one node, with the same client throughout:

| Owners | `6314015` | Now |
|---|---|---|
| 100, on busy cores | 161, 174, 168, 299 | 175, 186, 181, 237 |
| The same runs, as a multiple of the client's µs | 2.75, 2.64, 2.72, 2.60 | 2.64, 2.71, 2.66, 2.66 |
| 10,000, on quiet cores | 92, 102, 89 | 124, 102, 103 |

So it is level for warm owners, and perhaps a tenth dearer with many. There a profile showed a tenth of the time in looks that had missed the cache,
and the old build's showed none. The cause was not traced.

## Choices

| Question | Choice |
|---|---|
| Several loops, or jobs? | Jobs. Loops would split the batches that share a message and a sync. |
| Who commits a run? | Its job. A commit was a fifth of the loop's time, which alone would have held a node near 100,000 puts a second. So the store can be a job ahead of the loop. |
| What if the loop needs the two to agree, as for a snapshot? | `Settle` calls the job off, or takes its results if it has committed. So the loop waits for a commit at most, and never for a read of the disk. |
| A read sees a job's erase, and asks the loop for its receipt. Does the loop know the erase's evidence yet? | Yes: the job posts its end inside the lock that shows its commit to reads. |
| A batch that reads? | It needs the rows from just before it, so at its leader it is a run of its own, which the loop commits. A load of only such batches is still bound by the loop. |
| A node that is behind in many shards? | Its jobs take turns, one for each core. That replaced the line in which such shards shared each turn of the loop. |
| Raft's step for applying | From 4 KiB to 256 KiB, but 32 KiB if the entries must be read back, since the loop reads those. |

## Wrong guesses

- **That a threshold for each shard would do.** With uneven owners, most shards get fewer than 16 entries from one sync. A third of the applying stayed on the loop.
  The threshold is now a budget for the turn.
- **That probing each job's first entry for a cold owner was free.** It was a tenth of the jobs' time. Now only a job that follows a slow one probes.
- **That the loop was still the limit at 60,000 puts a second.** It was busy for two thirds of the time. One worker reads a connection, and decodes, checks and looks
  for 14 µs a put, so one client process gets no more than about 70,000. Checking the value's JSON is 2.5 µs of that.
- **That followers which keep up could harm nothing.** A leader whose two followers both had long turns took its own network for sick, and handed over to them.
  Their lag had excused their late heartbeats. A peer that is late with all its mail now counts as the cause.
- **That only a hung disk would outlast the loop's patience of a second.** So does a job whose 128 entries take over 8 ms each. The loop then threw its work away,
  applied one entry, and began the same job again. A restarted follower, built with `-race` and on busy cores, applied 20 entries over twelve polls of its status, and stayed three splits behind.
  A job now commits what it has after 200 ms, and the same directory applied 415. In a thin profile, two thirds of a job's time went into finding request ids, whose filters a restart loses.

## The rules in store version 7

Writes that follow each other in a shard's log are applied as one **run**, with one commit. A run ends after 128 rows, 192 KiB or 200 ms.

| Work | Runs |
|---|---|
| The first 15 small writes in a turn of the node's loop, if memory has all that they need and no long run is under way | On the loop, so a node that is not busy wakes no thread |
| Any other run, a sweep or a migration's batch | In a **job** on another core. A shard has one job at a time, and only its own later entries wait for it. |
| The writes behind one that waits for the disk | Up to 16 goroutines start their reads meanwhile, until that job ends. |
| A batch that reads, at its leader | By itself, and its commit is on the loop |
| Orders, splits and snapshots | On the loop, once the shard's job has ended or been called off |

Followers have as many long jobs at once as the node has cores. A shard waits in line for one only while its next entry needs it.
Writes and renewals also wait while write-back is far behind. Once one of a job's reads has taken a second, the loop does its work itself, so a node whose reads hang stops leading. An entry that is only slow holds up no other shard, unless a backup, a snapshot or a re-key's check calls its job off.
