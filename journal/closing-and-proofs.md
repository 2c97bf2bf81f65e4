# Closing an owner, and proving an erase

## The problem

A guard stops work that has read before an erase. A job that waits in a queue has read nothing, so a put just after an erase succeeded. And a receipt meant something only
to its own cluster, whose every client has the key of its seal. Neither would do for a privacy team.

## Closing

One deadline lies in the owner's erase state, and `checkClosed` holds each request against it before any operation runs. Nothing else needed a case:

| Concern | Why it holds |
|---|---|
| Re-keys, splits, moves, snapshots | The state is by place, and goes where the epoch goes. |
| The leader's logged effects | They carry the stored state, and any write but a plain put outdates them. |
| Cost | Every write decodes that state anyway. An owner that was never closed stores no more. |
| Restores | The backup has the deadline, and the last note that has one replaces it. A closing is on its erase's own note, since a shipment may end between two notes. |

Options that lost, by reasoning and not by measurement:

- **Refuse before the log.** That would keep the refused content off the disks. But such a refusal is not remembered, so a late copy could apply after a reopening,
  although its caller had been told that it had not. The content now waits for the next purge, as that of any refused write does.
- **Have a reopening raise the epoch.** Each epoch needs the evidence of an erase, and the ledger would have shown one that never was.
- **Note a reopening only if the owner was closed.** A second reopening would then be confirmed while the target still lacked the first.

## Many owners

The store has no part in this. The clients keep a window of calls under way, and give results in order. A gateway holds back the reply to an owner's erase for 50 ms, so over HTTP the window sets the pace.
These are single runs against `lethe dev`, with all processes on six cores of a shared machine, and five memories for each owner:

| | Window | 10 owners | 10,000 |
|---|---|---|---|
| Go | 256 | 7 ms | 0.7 s |
| `lethe erase --owners` | 256 | 87 ms | 2.6 s |
| Python, blocking and asyncio | 48 | 74 and 60 ms | 11.5 and 11.8 s |
| TypeScript | 48 | 68 ms | 11.5 s |

The last two have 64 connections, and a wider window would hold up the process's other calls.

An erase of a misread name succeeds, so the file's reader guesses nothing. Trimming a line might erase a stranger, and keeping its space might erase nobody. Both are refused until the name is quoted.
Variants of a sample file showed two more silent successes, which are now refused: an empty file, and a name in a terminal's colour codes. A header or a comment still passes for a name.

## Proofs

**Who signs.** A gateway is a client, so it must be the node. A key for each node would need no secret in the control group, but the list would change with every node that joins. So there is one key, which travels in the view.

**What it rests on.** The first design signed what the request said, once its outcome was good. But a repeat is known by its id, and a caller may choose that: erase a key, send an owner's erase under the same id,
and get a proof of what never happened. So a statement is made only from the stored evidence.

**The name.** A receipt holds none, and a privacy team should not have to keep one to get the `purged` proof. So the evidence of an owner's erase keeps the salted hash, at 16 bytes.
Erases of keys are far more common, and keep nothing: their receipt must be asked for by name.

**Restores.** The public keys are in each manifest and each pulse. Having every shard log them would have taken a new kind of entry, and a wait for its note. A key that is made beside an existing target
signs nothing until a pulse has carried it there.

**Cost.** A signature takes 41 µs in a loop. On an idle cluster it costs far more than that. The likely causes are cold caches and the waking of another thread, but that was not profiled.
Four alternating pairs, with the same code but for the statement, through the Go client:

| | Unsigned | Signed |
|---|---|---|
| One erase of a key, median of 1,000 | 0.66 to 1.09 ms | 0.91 to 1.59 ms |
| 10,000 erases of owners, side by side | 0.26 to 0.47 s | 0.39 to 0.74 s |

At first a statement read back the evidence that its entry had just written, and a test showed that a cached owner's erase then left the loop. The gap in medians was then 0.4 to 0.8 ms.

An erase that follows a read waits up to 50 ms anyway. Erases in a batch are not signed, since a thousand of them would take 40 ms.

## Wrong guesses in the checks

The first model of closings failed 7 of 188 seeds. It took a put beside an erase for erased, though it may come second if that erase closes nothing.
The first check of keys after a restore failed 3 of 400. It planned without the pulse, which no cluster does.
A planted bug that kept a closing from marking its owner as wholly changed was not caught in 425 seeds. The one that replaced it skips the check itself.
