# Thread, and the frameworks' sessions

## The problem

Only LangGraph's conversations went with an erase. Any other app had to number its messages, guard each put and share a lifetime by itself.
The OpenAI Agents SDK and ADK both save after the model has answered, so an erase during the call would be undone.

## The order of messages

| Option | Why not, or why |
|---|---|
| Random keys, in the order of revisions | No writer would ever retry. But a touch reorders the thread, and a pop cannot tell that its message is still the last. |
| A position that was read, and a random suffix | No retries either. A slow writer lands before messages that readers have seen. |
| The next position, with `if_revision=0` | An erased message leaves a gap, which a writer with an old guess fills. |
| **A head that every write replaces** | Chosen. It costs one more put. Positions never repeat, so a memory that is derived from a message means that one. |

Only the last was built. The head's key sorts below the digits, since a higher one would end each message's lead.
The latest ten took 0.53, 0.51 and 0.68 ms in threads of 10, 2,000 and 50,000. All 50,000 took 2.5 s, since each page by key passes over the higher keys.

The price is paid by rivals. With three nodes and four client processes on two cores, all appending to one thread without a pause:

| Handles | Appends a second | Longest wait | Gave up after 10 s |
|---|---|---|---|
| 8 | 210 | 0.3 s | 0 |
| 64 | 176 | 3.5 s | 0 |
| 256 | 56 | 10 s | 394 of 2,560 |

None was lost or doubled. A conversation has a few writers, so an append in the store itself was not worth a new operation.

## A clear must not mend a stale handle

A handle's own clear moves its guard past that erase, and so past any that it had missed. The SDK's compaction clears a session and then adds a summary,
which would have brought an erased conversation back. So the guard keeps two epochs, and a clear moves only the thread's. It also asks first, by a put
that cannot apply, since the store holds no erase to a guard. Of two clears at the same moment, the later handle goes on.

## What the frameworks' source changed

- A failed compaction puts the whole history back in one `add_items`. A refusal at 1,000 items would lose it, so the session splits such a call.
- ADK's `BufferedSessionService` builds a new `Session`, and copies only one private field. A subclass with the guard, the first idea, would have lost it there.
- ADK's SQLite service tells a stale session by its time. Here the head's revision does, and the time only for a session that has been through JSON.

## A wrong guess

Reading 2,000 events took a median of 278 to 356 ms, against SQLite's 115 to 133. Each event was parsed, written as JSON again and parsed by Pydantic,
so they are now stored as text. That gave 243 to 288 against 106 to 121, about a tenth. Most of the gap was the benchmark's: a pause of about 190 ms,
presumably Python's full collection, kept falling on the same place in a fixed order. In a random order the means are 207 to 225 ms, and 177 to 214.
