# A checkpointer for LangGraph

## The problem

Lethe held the memories, and PostgreSQL the conversation. After an erase the next turn read the old thread, and saved the same facts again.
A trial saver that stored the whole state at each step waited 1.1 to 1.6 times as long as `PostgresSaver`, and took 3 to 5 times its bytes.
[Threads](threads.md) has what the store gained for it.

## Keeping a run from saving

The shard's [guard](run-guard.md) already refuses a run's puts once a namespace that it has read is erased. So the saver only counts its first read as one in the thread,
even if that is empty. The first `get_tuple` comes before LangChain hands anything down, so `Pregel.stream` is wrapped to make the run. It travels in the callbacks,
as the store's does. In `configurable`, a tool with a config of its own would have landed in another run.

A check of the parent was meant to stop old snapshots. A test showed that it does not suffice: `invoke` with an erased checkpoint's config
failed as it should, but `put_writes` had saved the input by then, since writes may precede their checkpoint. A run that finds its start missing is now [refused at that read](bugs/saver-puts-back-an-old-snapshot.md).

## Storing a message once

| Option | Why not, or why |
|---|---|
| Only changed channels, as `PostgresSaver` | `messages` changes twice a turn: 108 MB at 500 turns. |
| A record for each message, by its hash | Each head lists them all, which is square again, and a read gets 1,000 records. |
| Compressing against the value before | A read unpacks every earlier value in full. |
| **Slices of the value before, and new items** | Chosen: 3.8 MB. |

A read would follow 1,000 such records, so every 16th takes the place of the 15 before, and it follows about 70. That stores a message twice.
Most of the 7.5 KB of a turn are now its three heads and two writes, not its messages. A cache across runs would spare the read, but would keep erased text in the process.

## The wait

Each row has those above it. These are ratios to `PostgresSaver` at 50 turns, from one to three runs on a busy machine, where equal builds differed by about 0.1.

| Change | Wait |
|---|---|
| First version: two reads and five writes a turn | 1.3 |
| A task's writes wait 2 ms to share the next checkpoint's request | 1.2 to 1.4; side by side 0 to 8% less |
| `httptools` on plain sockets in place of `urllib3`; unchanged messages are not serialized again | 1.1 to 1.15 |
| The input's checkpoint shares the request of the one after it | 0.8 to 1.03 |

A quiet machine then showed 1.0 to 1.2. A commit there takes under 2 ms, so a run's last writes were still asleep after their checkpoint had saved them. They now look halfway.
And a process remembers the keys of the checkpoint that it saved last, and asks for those records along with the latest head. If the head is another, it reads again,
and stops guessing in that thread until a guess would have been right. Taking turns in one process on a busy machine, the median of eight runs was
0.90 with neither, 0.89 with the first and 0.82 with both. On a quiet one, in separate runs, the first alone gave 0.93 against 1.08.

The first idea was that requests cost by their number. But LangGraph already sent writes beside checkpoints, and what counted was the commits in a row: three, and now two.
The transport was the other surprise. A request took 0.6 to 1.1 ms of the client's CPU in `urllib3`, and takes 0.2 to 0.3. A sketch of it alone gained 16 to 21%.

To skip a message, identity is not enough, since nodes change messages in place. The saver compares what `marshal` makes of its fields.

The shared requests and the comparison by `marshal` [lost data](bugs/saver-calls-share-unsaved-state.md), and have gone. The figures above are from before that.

The goal of 0.5 is missed. LangGraph's own work is 0.3 to 0.4 of PostgreSQL's wait, and at 50 turns most of the rest is two commits and the read.
