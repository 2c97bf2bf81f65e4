# Store version 7 on real machines

## The questions

One machine of 32 cores can offer a third of the peak, and its nodes share one disk, one kernel and no network. Each run's question was written here before it began.

| Run | Question | Cluster |
|---|---|---|
| A | Where does the time go in the brief's stand-in, at 300 nodes? What breaks as the rate rises toward 900,000 calls a second, and when a zone is lost at the peak? | 30 machines of 8 cores for the nodes, and 24 of 8 for the load |
| B | With ten times more data than memory, does read p99 hold through a purge, digests, a backup and a re-key, when each node has a disk of its own? | 3 nodes of 4 cores, and 2 load machines of 4 |
| C | Does the control group keep its leader with 300 nodes and 27,000 shards, and survive its loss and a restart of all nodes? One machine could hold them idle, but not restart them. | 12 machines of 8 cores for the nodes, and 3 for 2,000 processes |
| D | At a tenth of the size and of the peak: what do callers see in a roll from version 6, and when a zone is lost, another node reboots, and the zone returns? And with 30 ms between zones? | C's machines |
| E | C again: can its 2,000 processes start at once, now that each fetches one packed map? Does the control group now keep its leader? | As C |
| F | A again, with all its acts at the full peak: A's load machines were too few, and its store is older. What do callers see in a roll from version 6, and when a zone is lost and a node reboots, also with 30 ms between zones? With twice the tunnels, how near is 900,000 calls a second? | 60 machines of 4 cores for the nodes, and 71 of 4 for the load |
| G | E again, with a map that is quick to read: do 2,000 processes start, restart, and outlive the control leader's death and a reboot of all nodes? | As C |
| H | B again: does read p99 hold while digests are seen to run, and how long does the re-key take now that its share follows the calls? | As B, without the target |
| I | F again, after the changes that it led to: does a reboot beside a lost zone still collapse, and does the re-key still fail calls? | As F |
| J | The story has never run as it is deployed. What breaks at the peak with TLS, keys and an encrypted S3 target, and where does the time go then? A rehearsal on 12 small machines comes first. | As F, and 7 machines for the target |
| K | On the same machines, what do callers see with `8f6e57b7` and with the build that has a short commit log, through a lost zone and a reboot? What breaks as the rate then rises? | As J |
| L | K's new build opened quickly, and calls still failed. Is that for lack of spare cores, and what does the rebooted machine do meanwhile? A fifth of the nodes and shards get the same calls each, from all 2,000 processes, and then two thirds of them. | 12 machines of 4 cores for the nodes, and 16 for the load |
| M | L failed no call once the voter that had stayed up led first. Does that hold at full size, where fewer machines take those shards, and over the whole story? | As J |

## A: where the time goes

This is `lethe standin` at `0c38ed84`: 300 nodes, 1,200 shards, 2,000 processes and 52 million records, without TLS or a backup target. A third of the nodes' clocks were 500 ms ahead, and a third behind.
It ran once to its end. **Of 107 million calls none was wrong,** and all 62 million records were read back. With a first try, it took 115 core-hours.

The machines were virtual, and their traffic went through tunnels. **Their hosts took 1.5 of a storage machine's 8 cores on average, and up to 5.** So a plain echo of 9 KB had a p99 of 50 to 290 ms.
A script read each machine's `/proc` once a second. "Sending" is the tunnel's process, and "computing" is all other time that a core was busy.

### Phases

The load and the read-back count the 42 crews that had finished. A re-key's passes count rows, since the status does not say which nodes have finished. The re-key moved one row in 24, beside 167,000 calls a second and 10,000 erases.

| Phase | Half, s | 90% | All | The limit, and how it is counted | A storage machine: computing, sending, taken by the host, idle | Its disk: busy; MB/s written | Why the last were last |
|---|---|---|---|---|---|---|---|
| The load | 41 | 47 | 65 | 12 s: 79 GB on three replicas, over 30 disks at the 226 MB/s that they were seen to take | 24%, 4%, 17%, 55% | 34%; 131 | More work: three crews each load an owner of a million rows, through one shard |
| The floor's raise | | | 1.4 | 0.75 s, the reply horizon | 26%, 7%, 14%, 53% | 32%; 14 | |
| The check | 0.7 | 1.5 | 3.8 | 0.1 s: 2.3 million names at 3.7 µs, on 110 idle cores | 32%, 7%, 15%, 46% | 37%; 49 | Most likely those owners' shards |
| The move | 7.8 | 11 | 17 | 0.5 s: 3.5 GB of moved rows on those disks. The default pace allows 2.6 s. | 48%, 6%, 16%, 29% | 57%; 226 | The same |
| The audit | 0.5 | 0.6 | 1.0 | A round of reports | Too short to sample | | |
| The rollback | 3.4 | 4.5 | **43** | As the move | 44%, 6%, 17%, 32% | 57%; 210 | The same: the 118,000 rows left after 13 s are as many as theirs. **Nine tenths of the time is tail.** |
| The read-back | 6.1 | 8.6 | 17 | 10 s: 31 GB at the 106 MB/s that a tunnel carried in the closed loop | 15%, 3%, 11%, 71% | 1%; 0 | The same owners, a page at a time |

The shares are of the whole phase, tail included. For the move and the rollback they are of the first 11 and 13 s.
**The move and the rollback each wrote about 75 GB, the whole store, to move a 24th of it.** [Shelves](shelves.md) are the answer to that.
In the load, nodes wait for their callers, who keep only 16 batches under way in each crew.

### Single calls

| Calls a second | Read p50, p99, ms | The limit: an echo's | Put p50, p99 | Failed | The longest, s | Cores: nodes; processes; tunnels |
|---|---|---|---|---|---|---|
| 167,000 | 7.3, 155 | 7.0, 75 | 14, 183 | 0 | 1.1 | 43; 54; 29 |
| The same, in the roll | 5.9, 135 | 5.6, 67 | 11, 156 | 0 | 1.0 | 45; 59; 31 |
| As the floor rises | 5.2, 397 | 4.9, 144 | 9, 414 | 0 | 5.2 | 40; 56; 30 |
| In the move | 9.0, 224 | 6.7, 94 | 23, 328 | 0 | 1.4 | 97; 54; 28 |
| A zone is cut off | 13, 569 | 7.0, 127 | 31, 627 | 0 | **3.3** | 35; 57; 24 |
| The zone of the first control leader is killed | 8.2, 328 | 6.5, 103 | 21, 430 | 0 | 1.7 | 39; 56; 27 |
| 250,000 | 8.6, 520 | 8.1, 160 | 17, 610 | 13 | 10 | 52; 63; 32 |
| 333,000, as the processes start | 16, 4,145 | 13, 289 | 28, 1,557 | **41,912** | 19 | 61; 83; 35 |
| 333,000, the next 30 s | 12, 481 | 11, 170 | 22, 442 | 688 | 13 | 59; 73; 34 |
| 490,000, in a closed loop | 18, 232 | 20, 174 | 34, 324 | 0 | 6.9 | 77; 68; 39 |

The typical read is an echo: it spends 7 ms on its way, and on average 0.2 ms in the node. A put is two such trips. **The slowest 1% take two to three times an echo's,** so they are not within 10 ms of it.
All but one of the failed calls at 333,000 were on one load machine. The storage machines stayed 38% idle there, and the load machines 22%.

At the peak a turn cost the nodes 1,770 µs and the processes 2,190. Each turn beyond half the peak cost only 990 and 1,140. The rest is paid for waking up: a process makes 170 calls a second, each on one of 300 connections.
In a profile of the processes, a quarter was system calls, 18% Go's scheduler and 10% its monitor thread. No function of ours had 2%.

### What it found

The first try was at the full peak from its start. In its steady stretch 4.8% of calls failed, all on three load machines that had lost about 3 cores each. It was stopped, and the run above left those three out.
It also ran our processes at a lower priority than the tunnels, as they would be beside a kernel's own network.

| Seen | Cause | Change, and its gain alone |
|---|---|---|
| One attempt in ten got `unavailable`. Each node of a machine had the same number, whatever it led, and the control leader had none. | That is one for each connection. The loop took a connection over with its first call already read, and dated that call at the node's own start. So a node older than 20 s refused it as late, and reported a wait that narrowed the caller's lane. Version 6 has this too. No test or benchmark had dialled an old node and looked. | The call is dated at its first turn. With 30 nodes and 40 new processes on one machine, 1,191 wasted attempts became none. |
| A load machine that was short of cores served nothing, for minutes | Its tunnel dropped packets, so calls piled up. Each looked around four times a second, every alarm visited all of them, and any shard's answer woke all. That took about a quarter of the machine. | Old calls look less often, many share an alarm, and an answer wakes only its shard's. A thousand stuck calls cost 31 to 33 ms a second, where they cost 55 to 58. |

The second change did not raise the goodput of 60 processes on one overfull core: about 9,500 calls a second against 9,900, in one run each. That machine did not collapse either way, since its network cannot starve.

Wrong guesses: that the refusals came from the skewed clocks, and that a task's wake-up without an event was their whole cause. A first local run showed none, since its nodes were 3 s old.

## B: cold data beside the chores

At `3b329b13`, three nodes held 17.5 million records, or 9.6 GB each. Another process took all of each machine's memory but about 0.9 GB, for the node's 512 MB and the kernel's cache.
So each had ten times more data than memory, though the hosts may have cached its disk. The load was the customer's share of the peak, 3,000 calls a second. The target was SeaweedFS on a fourth machine, encrypted.
It ran once. None of 3.5 million calls failed or was wrong.

| Stretch | Seconds | Read p50, p99, ms | The echo's | Put p99 | A node's cores; disk reads a second |
|---|---|---|---|---|---|
| Calm | 40 | 2.7, 11.8 | 2.8, 10.6 | 21 | 0.22; 225 |
| A backup of 6.2 GB | 215 | 3.5, 23 | 3.1, 21 | 33 | 0.45; 413 |
| Increments | 40 | 2.9, 24 | 2.8, 21 | 29 | 0.27; 200 |
| Each node restarts | 54 | 3.2, 29 | 2.9, 24 | 42 | 0.38; 331 |
| A purge every 2 minutes, and digests at six times their rate | 181 | 3.0, 21 | 3.3, 20 | 28 | 0.26; 255 |
| The re-key's check | 38 | 3.7, 32 | 4.8, 26 | 54 | 0.39; 777 |
| The move of 765,000 rows | 125 | 3.8, 39 | 4.4, 32 | 71 | 0.70; 1,531 |
| Its rollback | 132 | 3.6, 31 | 3.8, 26 | 57 | 0.68; 1,450 |
| 15,000 calls a second | 40 | 5.7, 89 | 5.8, 52 | 146 | 0.99; 1,837 |

Read p99 stayed within 7 ms of the echo's through every chore. It was never within 10 ms outright, and neither was the echo's.
That stretch of purges had few erases behind it, and the disks read hardly more than in calm, so **it is not shown that digests ran in it.**

| Phase | Half, s | 90% | All | The limit |
|---|---|---|---|---|
| The check | 2.9 | 37 | 38 | About 5 s, if the small owners went as fast as the first half |
| The move | 44 | 103 | 125 | 85 s, at the default pace |
| The rollback | 54 | 101 | 126 | The same |

At seven times these rows, the customer's node would take 4.5 minutes for the check and 14 for the move, against a floor of 10. The nodes were idle for over half of the move.
The load took 54,000 records a second and wrote 216 MB a second on each node, eight times the records' size. A quarter of a node's time went to Pebble's compactions, and bulk writes were held to a sixth of its time. That was not followed up.

## C and E: the control group with 27,000 shards

| | C, at `187e4c7c` | E, at `e15fc189` |
|---|---|---|
| 2,000 processes start at once, on 24 cores | **Ten served after 35 s,** and others gave up | All served after about 75 s, with those cores full |
| They all restart | | 1,848 served after 60 s. Then one load machine stopped answering, perhaps for lack of memory, and the run was ended. |
| The control leader changes, after the founding and outside faults | Several times in five minutes | Twice during the load, and then not for three minutes |

C's other acts had 100 processes, and 3,000 calls a second:

| Act | Result |
|---|---|
| Steady | The control leader took 0.28 cores, and all nodes 9.4. One or two shards were without a leader in most looks. |
| The control leader is killed | Another led within 2 s. No call failed, and the longest took 0.33 s. |
| All 300 nodes reboot at once | They opened within 12 s, 25 to a machine, and every shard had a leader after 15 s. 1,738 calls ran out of time, and no answer was wrong. |
| The app floor rises | 3.1 s |

The map has 2.5 MB of JSON. Without TLS a client fetched it once, and then from each of its three addresses, to see that they belong to one cluster. So three nodes owed 20 GB, and slow fetches were repeated.
A client now asks each address only for the map's head, and fetches the rest once, compressed. With 400 shards a dial takes 9 KB.
**A start still costs a process about half a second of CPU at this size,** which was not profiled. A binary map, or routes made on first use, are the leads.
[Two rules that moved the control leader](sidelining.md) were taken out between C and E.

One try of C counted 32,509 wrong answers. They were the stand-in's own: a crew that had outlived the failed start joined the next run with the old run's ledgers, and loaded nothing.
All ten examples were of that crew's owners, and of records saved before the run began. A crew now refuses another run.

## D: a roll and a lost zone, at a tenth of the size

At `187e4c7c`, 36 nodes began on version 6, with 5.9 million records, 200 processes, 33,000 calls a second and clocks 450 ms off. These hosts took 0.2 cores of a machine.
It ran once. None of 15.6 million calls failed or was wrong.

| Stretch | Read p50, p99, ms | The echo's | The longest call, s |
|---|---|---|---|
| Calm, on version 6 | 3.5, 10.5 | 3.4, 10.1 | 0.08 |
| The roll to version 7, a zone at a time | 4.0, 18 | 3.9, 15 | 0.27 |
| The store floor rises, in 1.4 s | 4.0, 21 | 3.9, 21 | 0.14 |
| A zone is cut off | 3.8, 264 | 3.5, 13 | 0.52 |
| And a machine with three other nodes reboots | 3.6, 3,473 | 3.5, 23 | **4.9** |
| The zone returns | 3.4, 13 | 3.3, 12 | 0.26 |
| 30 ms between zones, with the leaders beside the callers | 4.1, 34 | | 0.10 |
| The leaders' zone is cut off | 34, 512 | 32, 39 | 1.0 |
| And a machine reboots | 33, 4,227 | 32, 45 | **6.5** |
| The zone returns | 5.9, 53 | | 0.37 |
| A re-key, and its rollback | 3.6 to 4.2, 11 to 18 | 3.4 to 3.8, 9 to 15 | 0.54 |

**The floor of 2 s is missed where a node reboots beside a lost zone.** Its shards then have one replica, so none can serve until it is back. It took 2 s to open its store, and 0.3 s more to rejoin.
The other 2.5 s hold the second for which a restarted replica keeps its promise, an election, and the callers' backoff. They were not timed apart.

The rollback was half done in 1.6 s, and ended after **109 s**. The shard with the owner of a million rows restored 400 rows a second, on a machine that was nearly idle. Its move had taken 9 s.

## F: the whole story at the peak

At `d7b5a949`, 300 nodes began on version 6, with 52 million records, 2,000 processes and clocks 500 ms off, without TLS or a target. Every act ran at 333,000 calls a second.
It ran once, and took 135 core-hours with a second try of the reboot. **Of 190 million calls none was wrong,** and all 70 million records were read back. These hosts took only 0.1 cores of a machine.

| Stretch | Read p50, p99, ms | The echo's | Put p99 | Failed | The longest, s |
|---|---|---|---|---|---|
| The processes start, on version 6 | 7.6, 305 | 3.1, 55 | 430 | 1,702 | 2.4 |
| Calm, on version 6 | 4.2, 92 | 2.7, 28 | 179 | 0 | 1.9 |
| The roll to version 7, a zone at a time | 4.4, 287 | 2.8, 38 | 522 | 0 | 4.1 |
| The store floor rises, in 1.8 s | 3.6, 73 | 2.6, 22 | 168 | 0 | 1.5 |
| A zone is cut off | 5.1, 285 | 2.8, 23 | 348 | 0 | 2.1 |
| And a machine with five other nodes reboots | 5.8, 10,027 | 2.9, 73 | 10,027 | **155,314** | 20 |
| The zone returns | 3.6, 1,958 | 2.7, 42 | 2,359 | 8,908 | 10 |
| 30 ms between zones; the callers are near all three | 3.3, 257 | 2.8, 19 | 307 | 0 | 1.0 |
| The zone with most leaders is cut off | **253**, 549 | 3.0, 34 | 651 | 0 | 2.2 |
| And a machine reboots | 15, 10,027 | 3.1, 91 | 10,027 | **146,862** | 20 |
| The zone returns | 3.6, 643 | 2.7, 34 | 1,344 | 416 | 10 |
| Calm, on version 7 | 2.9, 41 | 2.5, 26 | 84 | 0 | 0.9 |
| The processes roll, with a straggler | 3.8, 47 | 2.7, 26 | 114 | 0 | 0.6 |
| The re-key's check | 3.5, 55 | 2.5, 21 | 151 | 0 | 4.4 |
| Its move at the default pace; then the largest owners' | 7.5, 631; 2.9, 32 | 2.7, 25; 2.5, 16 | 860; 103 | **8,562** | 5.0 |
| Its rollback | 3.5, 250 | 2.6, 21 | 537 | 0 | 6.2 |
| A closed loop: 737,000 calls a second | 11, 105 | 7.3, 53 | 309 | 0 | 1.2 |

| Phase | Half, s | 90% | All | The limit, as in A | A storage machine: computing, sending, taken by the host, idle | Its disk: busy; MB/s written |
|---|---|---|---|---|---|---|
| The load | 20 | 21 | 39 | 6 s, on 60 disks | 36%, 6%, 1%, 59% | 16%; 118 |
| The check | 0.9 | 6.9 | **36** | 0.1 s | 38%, 12%, 3%, 47% | 21%; 13 |
| The move | 11 | 12 | 29 | 0.3 s | 62%, 11%, 7%, 21% | 28%; 99 |
| The rollback | 6.2 | 6.2 | 14 | 0.3 s | 51%, 12%, 4%, 33% | 28%; 44 |
| The read-back | 4.5 | 4.7 | 7.7 | 5 s | 23%, 6%, 1%, 71% | 2%; 14 |

Each tail is a shard with an owner of a million rows. The move's and the rollback's shares are of their first 13 and 14 s.
In the closed loop the machines were about 78% full, and a turn cost the nodes 1,160 µs.

### What it found

- **A reboot beside a lost zone collapsed.** Sidelining worked, and the shards had leaders again after 7 to 12 s. But their waiting callers' retries and dials filled the two machines that held them.
  Heartbeats took 300 to 420 ms, the leaders kept losing their leases, and those shards served little until the zone was back. At a tenth of the peak, D had shown none of that.
- **Each process learned of dead leaders by itself,** at 250 ms a time. One that meets a shard once a minute never catches up.
- **The move at its default pace filled the machines,** and calls were refused.
- The rebooted nodes took 5 to 7 s to open, for about 1.2 s of CPU each, since the dials left them a fifth of a core.
  On one machine, a node with a nearly full commit log opens in 2.6 to 2.8 s. Half of that reads and indexes the log, and a quarter replays the rows that wait for write-back.
  Reading ahead on a second thread might save a third. That would not reach the floor of 2 s, since a restarted replica also gives no vote for a second, and it was not built.

## The map of 27,000 shards

`go test ./internal/session -bench ALargeMap`, once each on one core of a busy machine:

| | Before | Now | By |
|---|---|---|---|
| Reading the map | 168 ms; 650 KB | 26 ms; 920 KB | Go's `gob` for the shards, in place of compressed JSON |
| Making its routes | 33 ms | 0.1 ms | Each is made on first use |
| Each change of the map, once every shard has been used | 56 ms; 23 MB | 7 ms; 2.6 MB | Unchanged routes are kept |

The last had not been suspected: one split cost a fleet of 2,000 processes 110 CPU-seconds.

## G: the control group again

At `98711c4e`, on E's machines, with 27,000 shards, 2,000 processes and 3,000 calls a second. It ran once, and took 11 core-hours. None of 544,000 calls failed or was wrong.

| Act | Result |
|---|---|
| 2,000 processes start at once, on 24 cores | All served after about 22 s, where E took 75 |
| They all restart | All served again within 15 s |
| The control leader is killed | The longest call took 0.25 s |
| All 300 nodes reboot at once | They opened within 5.3 s. The longest call took 7.1 s, and none ran out of time. |
| The control leader's cores | 0.33 in calm, with 2,000 leases, and 0.52 as the processes restart |
| It changes outside the faults | Six times in the 27 s after the founding, once in the next two minutes, and five times in the 31 s after the reboot. The hosts took up to 4.7 of a machine's 8 cores, and 25 nodes shared the rest. |

## H: cold data again

At `96f99f35`, three nodes held 17.1 million records, or 8.7 GB each, in about 1 GB of memory. They compared digests every 4 minutes and purged about every two. The load was 3,000 calls a second.
It ran once. None of 2.5 million calls failed or was wrong. Its hosts took up to 2.3 cores of 4.

| Stretch | Seconds | Read p50, p99, ms | The echo's | Put p99 |
|---|---|---|---|---|
| After the load, while the memory is taken away | 141 | 5.6, 45 | 4.7, 31 | 75 |
| Digests and purges | 235 | 5.1, 29 | 4.9, 29 | 39 |
| The same | 40 | 6.8, 35 | 6.0, 26 | 51 |
| The re-key's check | 7.2 | 3.5, 14 | 3.2, 12 | 19 |
| The move of 739,000 rows, beside 1,000 erases | 89 | 5.1, **91** | 4.5, 32 | 140 |
| Its rollback | 88 | 6.4, 40 | 5.9, 34 | 72 |
| Digests, and the purges of those erases | 231 | 4.3, 30 | 3.9, 23 | 50 |

This time digests are shown. They were in nearly every 20 s profile of each node, with up to 2 s of CPU, and the disks read 20 to 90 MB a second.
The move's p99 is worse than B's 39 ms. Its [share now rises](rekey-foothold.md) where calls allow it, and the hosts took most in that stretch. The two were not told apart.
The check is five times quicker than in B, and the move keeps its pace. For the customer's node that is 0.8 minutes, and 10.4 each way.

## I: the story again, on starved hosts

At `4ee543e0`, on machines like F's. **These hosts took 0.4 to 0.9 cores of a machine on average, and up to 2.7 of 4,** where F's took 0.1. So the two runs do not compare the code. With H it took 208 core-hours.
Of 137 million calls none was wrong, but 1.07% failed. It was stopped in the processes' roll, which waited for one starved load machine, so its records were not read back.

| Stretch, at the peak | Read p50, p99, ms | The echo's p99 | Failed |
|---|---|---|---|
| Calm, on version 6 | 11, 340; 10, 137 | 140; 90 | 56; 0 |
| The roll to version 7 | 17, 4,456 | 194 | 45,385 |
| A zone is cut off; a machine reboots; the zone returns | 12, 573; 14, 10,027; 10, 10,027 | 113; 211; 270 | 5,453; 140,093; 191,901 |
| With 30 ms between zones: calm, and then the same three | 12 to 16; 3,097 to 38,797 | 190 to 471 | 7,612; 256,231; 590,275; 111,607 |
| Calm again | 7, 55,312 | 102 | 116,871, all on one load machine |

With the zone that had most leaders cut off, the median read took 16 ms, where F's took 253. That is the one gain which shows through the noise.
The one load machine had 1.4 cores left. It took in half as much again as the others, presumably replies that had lapsed, and did not recover in the 140 s until the run was stopped. That [fed itself](after-an-outage.md#a-go-client-behind-a-slow-link).

Three short runs followed on the same nodes, at 250,000 calls a second and without the six worst load machines. None had a wrong answer.

| A zone is cut off, and a machine reboots | The client of `d44ceb14` | [The new client](herds.md) |
|---|---|---|
| In the cut: calls over 1 s; read p99 | 46,915; 1,270 ms | 11,769; 471 ms |
| Packets a second to the machine while its nodes open, against 4,000 in calm | 40,000 to 53,000 | 10,000 to 28,000 |
| Its nodes open after | 10 to 14 s | 14 to 19 s |
| Failed calls | 60,752 | **111,395** |
| The machine is calm again, after the last has opened | About 2 s | About 2 s |

**This pair does not show that the collapse is cured, since the old client did not collapse either.** The new one ran first, when the machine had 3.3 GB of commit logs to read from its disk. The old one's reboot read 1.4 GB.
So the failed calls follow the time to open, which is now what stands in the way. A shorter commit log would cut it, and would write more rows twice. Nobody has measured that trade.

The third run loaded 52 million new records, and went through the processes' roll, a re-key beside 10,000 erases, and its rollback. All 57 million records were read back.
Of 55 million calls 10 failed, in the rollback. Read p99 was 155 ms in the move and 262 in the rollback, against an echo's 91 and 109. The check took 10.5 s, the move 54 and the rollback 51.
Its pages were of version 7, and F's of version 6.

## J to M: as it is deployed

These runs had TLS, an API key, nodes of the default memory with ids dealt to the zones in turn, and an encrypted target: SeaweedFS on seven machines. No clock was skewed, and the zones had no delay between them.
Each build founded its own cluster, and did not roll from version 6. A reboot is a kill, the loss of the witness and of the kernel's cache, and a start about a second later.
Each full run read all its records back, and **none of their 699 million calls was wrong.** With L and a rehearsal they took 513 core-hours.

| | J | K, old | K, new | M |
|---|---|---|---|---|
| The build | `1f40479c` | `8f6e57b7` | `03542f18` | `657909ab` with `a77795b3` |
| Machines | Their own | The same | for both | Their own |
| Answered at the peak | 99.984% | 99.76%, and see below | 99.93% | 99.966% |
| Failed: a zone's nodes restart | 0 | 0 | 5 | 0 |
| Failed: a zone is cut off | 0 | 64,197 | 1,136 | **31,938** |
| Failed: a machine reboots; then another | 24,783 | 207,729; 84,764 | 66,493; 41,605 | 21,168; 0 |
| Their nodes open in, s | 2.3 to 6.2 | 1.8 to 7.3 | 0.9 to 3.3 | 0.8 to 1.5 |
| Failed: the start, the return, the roll and the re-key | 0 | 1 | 421 | 837 |
| Calm: read p99; the echo's, ms | 140; 77 | 42; 35 | 37; 32 | 39; 33 |
| Calm: µs a turn in the nodes; in the processes | 1,775; 2,007 | 1,991; 2,163 | 2,016; 2,037 | 2,059; 2,064 |
| The first backup, of 19 GB, s | Over 450 | 347 | 125 | 86 |
| The move: 90%; all, s | 21; 66 | 28; 47 | 31; 72 | 29; 58 |
| The rollback | 17; 78 | 25; 55 | 35; 71 | 31; 58 |

**K's old run is spoilt.** Our script started one node before its former process had let go of a port, so it stayed down. Its 12 shards then had no majority for the 75 s of the cut, which is about 250,000 of the failed calls.
So the two reboots cost the old build about 110,000, and the new one as many. The script was mended before the new build's run.

### Where M's time went

The hosts took 6% of a storage machine on average, and up to 71%. "Sending" is the tunnel's process.

| Phase | Half, s | 90% | All | The limit | A storage machine: computing, sending, taken by the host, idle | Its disk: busy; MB/s written | Why the last were last |
|---|---|---|---|---|---|---|---|
| The load | 38 | 42 | 50 | 6 s, as in F | 34%, 6%, 4%, 56% | 20%; 96 | More work: an owner of a million rows |
| The first backup, by bytes | 32 | 49 | 86 | 30 s, through six tunnels at 106 MB/s | 49%, 12%, 6%, 33% | 24%; 12 | The same, presumably |
| The check | 0.9 | 1.9 | 4.7 | 0.1 s | 57%, 12%, 7%, 24% | 26%; 26 | Not traced |
| The move | 11 | 29 | 58 | 0.3 s | 57%, 12%, 7%, 25% | 25%; 23 | One shard, the same in both directions, and presumably such an owner's |
| The rollback | 9 | 31 | 58 | 0.3 s | 54%, 12%, 7%, 27% | 26%; 21 | |
| The read-back | 4.5 | 4.6 | 11 | 5 s | 18%, 4%, 3%, 75% | 0%; 0 | Those owners, a page at a time |

The calls alone keep a machine 59% busy, so a re-key gives way to them, and is far from its limit by design. The last shard is now 1.9 to 2.5 times the 90%.
But the old build was 1.7 to 2.2 on K's machines, and quicker than the new one there: **[the work on the tail](rekey-tail.md) does not show at full size.**

| Calls a second, in K's new run | Read p50, p99, ms | The echo's | Put p50, p99 | Failed as the processes start; then | Storage machines idle |
|---|---|---|---|---|---|
| 333,000, with a target | 3.5, 37 | 3.1, 32 | 9, 80 | 0; 0 | 34% |
| 450,000 | 8.4, 140 | 5.2, 68 | 34, 259 | 1,029; 0 | 21% |
| 560,000 | 11, 259 | 6.3, 97 | 48, 393 | 399; 0 | 19% |
| 587,000, in a closed loop | 14, 105 | 11, 76 | 70, 354 | 0; 0 | 16% |

What breaks first is the start of 2,000 processes at once, which make 600,000 TLS handshakes: their turns cost 3,400 to 3,800 µs for 15 s, and the weakest load machines shed calls.
A node's profile in calm is flat: a quarter is system calls, and encrypting 3%.

### L: why a quick reboot still failed calls

K's new nodes opened in 2 s, and their machine then stayed full for 15 s. Sixty nodes on 12 machines showed the same. Each row is one run, with three reboots in turn, all on the same machines.

| | Opens in, s | Failed calls | The longest, s | Calls over 1 s |
|---|---|---|---|---|
| `03542f18` | 1 to 2 | 0; 198; **36,418** | 8.1; 10.1; 10.4 | 57,000; 77,000; 154,000 |
| `8f6e57b7` | 1.5 to 6.7 | 144; 2,184; 2,463 | 10.0; 10.6; 11.2 | 86,000; 103,000; 118,000 |
| With `a77795b3` | 0.8 to 1.7 | **0; 0; 0** | 4.7; 4.6; 5.2 | 26,000; 31,000; 37,000 |

The rebooted nodes won half of their shards at once. A third of their CPU then went to 10,000 handshakes, and their caches were cold, while their peers' machines were a quarter idle.
[Now the voter that has stayed up leads first](bugs/a-rebooted-node-leads-too-soon.md). The last row also had `333eada2`, so the two were not timed apart; the logs show who led.
The runs at two thirds of the load were not needed.

**Wrong guesses.** Run I had said that the failed calls follow the time to open. They did not. We then took the cause for a lack of spare cores, and had begun to design one queue for the whole fleet.

### What stands in the way

- **The control leader in a lost zone.** In M it was also the node on which leaders gather, with the lowest id, and its machine filled. Its shards served little for 20 s, which fits the cut's 31,938 failed calls.
  [That is open](bugs/the-control-leader-chokes-in-a-lost-zone.md).
- **A starved host beside a lost zone.** M's first reboot was over after about 6 s. The 21,168 failures in its stretch began 18 s after the kill, while a host took up to 63% of another machine, whose shards changed leaders for 10 s.
  We attribute them by time and by the logs, since the report has no failures by shard. So a hundredth of the old build's failures is shown at a fifth of the size, and in one of M's two reboots.
- **A few calls wait out their 10 s after a zone returns,** with no answer from a leader: 240 in K's new run and 40 in M, and none with older builds. That is not traced.
- **The processes' CPU** fell by 6%, which is mostly the stand-in's own pacing. [A bare TLS exchange costs nearly half](client-costs.md).
- **Read p99** was within 7 ms of the echo's in calm with a target, for both builds. In the first steady stretch, 15 s after the processes' start, it was 44 to 62 ms above.
