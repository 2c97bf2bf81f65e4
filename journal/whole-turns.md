# A flood should be refused by whole turns

**Problem.** A turn is a read and then a put. Each had a lane and a retry budget of its own, so a flooded Go client served reads and then refused their puts.
In one flood of `.ci/overload`'s part `nodes`, 6,100 to 10,500 reads a second were served for 3,800 to 6,100 puts. Both lanes narrow by the same wait at the node,
but a put holds its place for longer, so the reads won. The budget for writes then refused most of the puts unsent.

| Option | Outcome |
|---|---|
| Each refused put has one read refused | Not built. The lane of reads is full anyway, so another read takes the place. |
| The lane of reads narrows while puts queue | Not built. A flood of puts alone would then cost other callers their reads. |
| **A put that follows a served read of its owner goes first, in that read's lane, and owes the budget nothing** | Chosen. One limit then bounds whole turns. With its first version, 94% of the reads that such a flood had served had their put. |

Such a put is a *sequel*. Reads are remembered for 30 s or more, since a model thinks between the two calls. They are remembered only within a second of a refusal
or of a wait in a lane. A calm call pays for that with two atomic loads. A gateway's own calls to the nodes have sequels too.

In the model of `TestAFloodOfTurnsWastesNoReads`, 538 of a possible 1,000 turns were finished before, and over 950 now. On real processes, five runs side by side
had 75, 89, 75, 76 and 87% goodput before, and 90, 90, 94, 95 and 100% after.

What went wrong on the way:

- **The lane of writes stayed narrow for good,** since no reply steered it any more. A sequel's reply now steers both lanes.
- **Behind a slow disk, sequels kept reads out.** With commits of 900 ms in the model, quiet owners had 86 of 100 reads served, against 95 without sequels.
  So there are none while a node's commits take over 250 ms. All 100 are then served.
- **Slow commits were first told by comparing the two lanes' latest times.** That left 751 turns of 1,000. Now the node's own wait is taken off a put's time.

**What it costs others.** A read now waits for a place that a put holds until its commit. One key flooded a gateway with turns that put 20 KB, with three nodes on one core, and another key read 50 times a second.
In four alternating pairs of runs, that key's median read took 162, 163, 162 and 101 ms with sequels, and 32, 84, 66 and 73 ms without. Its p99 was 0.5 to 1.4 s either way, and 2 and 1 of about 2,280 reads failed.
The flood finished no more turns for it. With puts of 3 KB, one pair had medians of 73 and 85 ms. A share of the lane that one key's sequels cannot take was not tried.

## Plain callers behind slow nodes

The part `relayed` failed in two runs whose capacity was 8,400 and 10,500 puts a second: the flood used up its 10,000 connections, and 11 and 20% of its calls were late.
The gates' metrics, read four times a second, showed two causes.

1. Only the gate `cpu` bounded the queue of callers who tell no timeout. At `requests`, thousands waited in the 0.7 s before their queue was seen to stand. It now has the same bound.
   In one run each, the flood's start took 4,700 connections in place of 6,500.
2. A queue that is shed serves old calls late and together. That passed for the end of a stall, and gave the flood a new grace of 1.5 s. Such a leap no longer counts within a second of a refusal.

At about 6,400 puts a second, five runs side by side had 1,310 to 5,531 late calls before, and 943 to 2,336 after. The machine never again reached the speed of the two failures,
so it is not shown that those are cured.
