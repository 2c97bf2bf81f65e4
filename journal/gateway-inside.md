# A cheap call, and a gateway inside the node

**Problem.** A turn of ten calls from Python cost the servers twice what it cost PostgreSQL, and the gateway took two thirds of that.

Figures are µs of CPU for a turn, from callers on plain sockets who pause 40 µs between calls, on six cores of a shared host. Waking a thread is
dear there, and the same build varied by half between runs. So only the rows of one table, which ran one after the other, can be compared. Each is one run of 2 s.

## The server

For each request, `http.Server` starts a goroutine that watches for a hang-up, and sets several deadlines. Our handler added a timer. Each may wake a second thread,
and so does any system call that the scheduler hears of after a lull. A list also left in two writes.

| | Gateway, one caller | Its wait | The reads as one batch | Eight callers |
|---|---|---|---|---|
| `http.Server` | 5,385 | 5.7 ms | 1,391 | 2,572 |
| One goroutine, no timer, one write, and encoders that are made once for a type | 1,559 | 3.7 ms | 598 | 1,735 |

I did not time those four apart. The encoders are 6% of the new profile.

The library still parses, and handlers are still `http.Handler`s. Our part is the loop and the reply's framing, which a test holds to `http.Server`'s. The limits on a client's
time were already kept by the connection's share. One look at all requests, ten times a second, now finds hang-ups and deadlines. The [screen](admission.md), a second parser for cheap
refusals, is gone: most of a refusal is now the kernel's waking of its caller.

I did not try `fasthttp`. The parser that it would replace is 4 to 5% of the profile, which bounds the gain. MCP, the console and the metrics would have needed an adapter.

## Inside the node

| | All servers, one caller | Its wait | The reads as one batch | Eight callers | Their wait |
|---|---|---|---|---|---|
| A gateway apart | 4,512 | 5.1 ms | 1,979 | 2,676 | 9.1 ms |
| In each node, with callers that follow `Lethe-Route` | 3,906 | 4.4 ms | 1,844 | 1,538 | 4.2 ms |

The eight callers' p99 was worse in that run: 27 ms against 16. Both ways stay. The gateway apart was the default until [the servers' half of a call](the-servers-half-of-a-call.md) was cut.

| Its price | What was done |
|---|---|
| Leases, fences and keys | Nothing. It is the same client, sending the same frames, and only its socket to one node is a function call. |
| Memory | It gets a part of `--memory-mb`. Beside the crowds of stalled clients, a node of 512 MiB peaked at 388. |
| A disk that hangs | A read that may need the disk leaves the caller's goroutine, which stays free to ask another replica. One that waits for the shard's lock does not. |
| Bad input | A panic in the gateway ends one connection, and one in the node's code the process. The parser still shares memory with the data, which is why it is off by default. |
| Who leads | The shard map would need the hash's key, and addresses would let a reply send a key anywhere. So a reply names two node ids, and the client matches them to its own endpoints. |

**A wrong guess.** I expected the hop to be half of a lone caller's cost. It was a seventh. After each sleep the caches are cold, so a call costs by the code that it touches, in whichever process.

## What is left

This is the nodes' profile under the Python door, at 240 turns a second, with gateways inside.

| Part | Share |
|---|---|
| The loop: the put's Raft, mail and syncs, on three nodes | 35% |
| Sending replies and reading requests, in the kernel | 14% |
| The node's own work on calls | 10% |
| Go's scheduler and collector | 9% |
| Parsing HTTP; decoding JSON; encoding it | 5%; 3%; 4% |
| The session, the gates, keys, metrics and the rest | 20% |

Allocation is 7%, spread over those. No one part of the gateway is worth a second, faster copy of its logic.
