# Who gets an append, and when

**Problem.** A put was eight events: its arrival, three syncs, two appends and two acknowledgements. Each woke a thread, for 50 to 150 µs on a
virtual machine. Three of them were for a follower whose answer nobody waited for. Rounds of 4 ms hid some of that cost, and made callers wait.

The figures are the three nodes' CPU in µs a put, from `lethe bench --lists 0 --gets 0 --owners 300`, on three cores of a 32-vCPU virtual machine. Other work
gave it a load of 30 to 120 and shared its disk. Runs that took turns differed by more than the builds did, so the builds ran **at the same time**, each with its own
cluster, on the same cores. Compare figures only within a table and a position.

## What was kept

| Puts a second | Both followers at once | The quicker one (`3c21558`), in rounds | The quicker one, no rounds (`838cef1`) |
|---|---|---|---|
| 333: µs | 989, 817, 757 | 826, 703, 633 | 824, 690, 616 |
| Median, ms | 1.26, 1.17, 1.08 | 1.44, 1.36, 1.14 | 1.41, 1.29, 1.09 |
| 1,500: µs | 359, 462, 487 | 231, 322, 338 | 290, 380, 396 |
| Median, ms | 1.04, 1.20, 1.23 | 5.20, 5.44, 5.29 | 1.12, 1.33, 1.34 |
| 4,000, with the cores full: µs | 249, 252, 241 | 196, 203, 212 | 231, 234, 234 |
| Median, ms | 4.7, 7.0, 11.4 | 8.9, 11.3, 14.9 | 5.9, 8.8, 9.9 |
| 700 whole turns: µs a turn | 750, 776, 702 | 640, 666, 608 | 632, 674, 609 |
| Median put, ms | 1.15, 1.24, 1.03 | 1.71, 1.81, 1.12 | 1.21, 1.22, 1.09 |

The first column is `838cef1` without its `Thrift`. In `compare --shape batch`, two runs each that took turns, the median put was 2.5 and 3.2 ms, 7.8 and 6.8 ms,
and 5.7 and 4.6 ms. Turns per CPU-second were 795 and 696, 734 and 787, and 652 and 856, which shows only the noise.

**One follower at once** saves a sixth. It costs about 0.1 ms at the median, and more on full cores, because a put no longer gets the quicker of two.
The other follower also cannot win an election while it lacks entries, so a failover waits for one given timer.

- Appends are held after Raft has made them, and joined. To Raft that is a slow network, so no rule of safety changed, and version 2 needs to know nothing.
- Times are kept for each pair of nodes, but lateness for each group. A node may answer promptly for one group while it installs a snapshot for another.
- The backstop is a timer that the answer disarms. It lies at least 3 ms off and on a grid of 1 ms, because a nearer one costs 6 µs to set.
- At first an append that overflowed the slower follower's bulk left with it, and the leader then counted on that follower for that write (`15b8513`).

**Commits.** A follower that lagged by one entry used to set off Raft's own heartbeat, which is four messages for each group and follower, ten times a second. It now
commits what the node's heartbeat says was applied, if its own entry there is of the leader's term. Appends tell of commits in steps of 16 entries, since applying
is cheaper with warm caches: 585, 653, 737 µs against 621, 686, 769 at 333 a second. Two tests had kept a follower from hearing of a commit by
changing Raft's messages alone. Their planted bugs survived until the tests covered heartbeats too.

**Rounds** saved another 15% at 1,500 a second, for a median four times as long. They are gone.

| For each entry | Share of a node before | Commit |
|---|---|---|
| A slice for each group in place of the commit log's B-tree | 3.5% at peak, and 0.8% after | `a257653` |
| Appends coded without reflection or a copy of each entry | 2.3% at peak | `86c124e` |
| Long frames and zeros written past the kernel's cache | 175, 156, 184 µs against 178, 163, 191 at 5,000 a second; nothing at peak | `e29bd92` |
| Entries kept for 20 to 40 s while all members keep up, and log files of at least 8 MiB | Not measured | `bec46b7`, `ae2808a` |

## Not kept

| Option | µs a put, without and with | |
|---|---|---|
| The end of a leader's sync wakes nobody until a follower answers | 579, 595, 552 and 582, 600, 561 at 333 a second | It saved 0.35 of a thread switch, not one, and masking the signal cost as much. Perhaps two syncs on one disk end together; separate disks were not tried. |
| Writes gather while a follower's answer is awaited, for up to 1 ms | 182, 186, 195 and 190, 193, 197 at 4,000 | The sync under way has gathered them already. The median rose by 0.25 ms. |
| At least 1 ms between two batches | The same, and 185, 185, 194 | The median rose by 0.35 ms. |

## What is left

A put at 333 a second makes 1.7 syncs and 3.1 sends, its reply and the heartbeats included. Sleeping and waking are 16% of a node, syncs 10%, sends 10% and Raft about 8%.
At peak, Raft and the node's routing are under a tenth, and applying is 45%.

The kernel's workers on the nodes' three cores took 0 to 14 µs a put in nearly all these runs, for every build alike. That leaves out any that ran on other cores. No option here moves work to them:
the one that is kept makes two syncs where there were three.

## The rules in store version 7

| The other follower gets its entries | When |
|---|---|
| With the leader's next heartbeat | Within 100 ms |
| In bulk | The leader holds 32 KiB for that node |
| At once, and becomes the chosen one | The chosen follower has not answered in twice its usual time plus 3 ms |
| At once | During a handover or a split |

No message only announces a commit. Followers learn of commits from heartbeats, and from appends in steps of 16 entries.
