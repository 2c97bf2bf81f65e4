# A gateway's recheck spent a key's rate, and cut off replies in which nothing had changed

**Found by** a tester of the clients. It came with [the recheck itself](slow-client-gets-erased.md).

**How it showed.** Three callers with one confined key listed 1,000 memories of 2 KB over 100 Mbit/s. Most replies were cut short, and the key's puts got `overloaded`.

**Cause.** A reply that lapsed on its way out was rechecked with a get for each memory, so a list cost 1,001 operations or more. One `overloaded` ended the connection.

**Fix.** A recheck repeats each list and search, in parts of 1 MiB and without renewal. It gets by name only what those no longer show at the same revision.
A repeat that fails, or takes over 375 ms, leaves the rest to gets. On `overloaded` it rests for a second, up to ten times.

| The tester's script, 10 s, one run each | Before | After |
|---|---|---|
| Stock LangGraph client: lists that were whole | 10 of 74 | 52 of 52 |
| Its puts that were saved | 37 of 44 | 45 of 45 |
| Lethe's client: lists, and the slowest call | 11; 10.1 s | 26; 1.5 s |

**Two siblings,** found by reading, which a rest would have made common:

- The recheck ran inside the socket's write, for which closing waits. So evicting that connection held the lock of a room that all callers share. It now runs just before.
- Of the replies of one MCP batch, one could lapse while the next was rechecked, and was sent all the same. They are now looked at until none has lapsed.

**Cost.** A slow client's filter or search is scanned again in each recheck. A batch of gets, and a scan that is too slow to repeat, still cost an operation for each memory.

**Tests.** `internal/edge/gateway/live_test.go`.
