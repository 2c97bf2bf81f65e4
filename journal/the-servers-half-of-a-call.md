# The servers' half of a call over HTTP

**Problem.** Ten calls from Python cost the servers 3.2 times what the Go client's do, and twice what they cost PostgreSQL.

**The roofline** is the Go client's turn, about 1,050 µs of the servers' CPU at 240 turns a second. A door adds parsing and JSON.
At this rate every call runs on cold caches, so it costs by the code that it touches. The profile is flat: outside the kernel and the scheduler, no function has 2%.

Figures are the servers' µs for a turn of `compare --doors python`, with gateways inside the nodes. Variants alternate in slices, and each row is one comparison. "Busy" is two cores
of a shared Xeon at 120 turns a second. "Quiet" is three cores of an idle EPYC at 240, beside four other such runs on its disk.

## Each change by itself

| Change | Machine | Before | After | Gain | |
|---|---|---|---|---|---|
| A call to the gateway's own node runs on its caller's goroutine | Busy | 3,446; 3,756 | 2,651; 2,688 | 26% | Kept |
| Known heads | Busy | 2,687; 2,694 | 2,554; 2,515 | 6% | Kept |
| Memories written straight from the node's records | Busy | 2,554; 2,515 | 2,366; 2,340 | 7% | Kept |
| A reply's head without a map, and less repeated work | Busy | 2,926; 2,580; 2,616; 2,573 | 2,888; 2,503; 2,541; 2,292 | 3% | Kept |
| Connections as coroutines of the node's loop | Quiet | 2,559; 2,490; 2,355 | 2,259; 2,454; 2,258 | 4%, as on the busy one | Removed |
| A build guided by this very turn's profile | Quiet | The same | 2,308; 2,729; 2,305 | 2%, and 4% on the busy one | No |
| Huge pages for the code and the heap | Busy | 2,295; 2,484 | 2,235; 2,470 | None | No |
| A node with one core's threads | Busy | 2,651; 2,688 | 2,712; 2,841 | None | No |
| A gateway apart fits its threads to its load | Quiet | 2,984; 3,372; 3,220 | 3,199; 3,086; 2,949 | 8% at best | Removed |

**On the caller's goroutine.** A new goroutine woke a thread and grew its stack. But a caller that waits inside the node can ask no other replica. So the handler only tries
the shard's lock, and a read that finds it taken goes to a lane. So does one that needs the disk, and the check of overdue evidence gets a goroutine. A put leaves its look to the loop.
The connection's `recover` would have swallowed a panic of the node, perhaps with a lock held. The shortcut raises it again on a goroutine of its own.

**Known heads.** A first trial knew a head by its bytes without the length. That serves no put, which has an id, and no caller that traces. Now a head matches if it has the same
fields in the same order, and only those that the parser interprets must have the same values. A seeded test holds each head to what a new connection makes of it.

**One encoder.** The Go client hands a gateway the records as they came, after checking their form and that they answer this request. Rechecks and LangGraph's routes decode them when they need to.

**Coroutines** (the commit "Try each connection of a node's gateway as a coroutine of its loop") were to be built at 8%. Every wait in a gateway, for a gate or an embedder, would have had to tell the loop.

**Threads that fit** (commit `4d06a992`) gave threads back after a calm second, and took all at a rise, at 32 calls for each thread, or at a large body.
An earlier trial had promised 26%. Here it gained -7, 8 and 8% on the quiet machine, and 0 to 10% on the busy one. Large bodies took no longer, but bursts did.
On ten cores, 400 lists at once took 17 to 67 ms, with a median of 29, against 9 to 23 with a median of 18. I did not find out why. The tail matters more, and the default layout would not have gained.

**A wrong guess.** I took cold code in a virtual machine for misses of the TLB. Huge pages in the guest changed nothing.

## Together

On the quiet machine, over PostgreSQL in the same run. Both sides of each row have the same clients.

| | Servers before | Servers after | Wait | CPU |
|---|---|---|---|---|
| Python, inside | 3,630; 3,718; 3,457 | 2,627; 2,899; 2,510 | 1.16; 1.04; 1.08 | 1.14; 1.04; 1.07 |
| TypeScript, inside | 3,152; 3,471; 3,178 | 2,161; 2,353; 2,167 | 1.03; 1.11; 1.12 | 1.09; 1.13; 1.16 |
| Python, apart | 3,173; 3,809; 3,272 | 2,984; 3,372; 3,220 | 1.23; 1.38; 1.20 | 1.22; 1.30; 1.21 |
| Python, inside, TLS and keys | | 2,453; 2,639; 2,955 | 1.08; 1.09; 1.13 | 1.09; 1.07; 1.13 |
| Python, apart, TLS and keys, threads that fit | | 4,236; 4,587; 4,476 | 1.61; 1.57; 1.46 | 1.61; 1.59; 1.46 |

Callers that know their owners' leaders cost 2,430, 2,535 and 2,372. If each turn's first call does not, it is 2,412, 2,470 and 2,357, and if no call does, 2,899, 2,654 and 2,596.
So gateways in the nodes win even for a caller with one URL, and `lethe dev` and the install guide now give that layout.

On the busy machine at 240 turns a second, the servers took 2.1, 1.8 and 2.0 times what they take for the Go client.

## What is left

| Part of the servers' profile | Share |
|---|---|
| The loop: the put's Raft, mail and syncs on three nodes, and their ticks | 31% |
| The node's own work on calls | 13% |
| Go's scheduler and poller | 10% |
| Sending replies and reading requests, in the kernel | 9% |
| Decoding JSON; encoding it | 4%; 3% |
| The session, gates, keys, metrics and HTTP | 25% |

A gateway apart pays far more for TLS than one inside. Its hop to the nodes is secured too, and that is where to look next.
