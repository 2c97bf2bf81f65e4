# Dating a request that waited

**Problem.** A stock LangGraph put waited in a paused gateway. Its retry and an erase passed through another gateway. The first woke
after 62 s, gave the put ten fresh seconds, and the record was back. A keyed put did the same once the shard had forgotten its key.
The fault was that a write's time began when the gateway turned to it.

| Option | Why not, or why |
|---|---|
| Remember ids for longer | A pause has no bound. |
| Require a stamp from the sender | Our clients send one, but stock LangGraph and MCP clients and `curl` cannot. |
| Notice the pause, and drop all connections | The handler may run before whatever notices, and the accept queue stays full. |
| The kernel's receive timestamps | They differ between systems, and are on the wall clock. |
| A read deadline of a second on every connection | It wakes every idle goroutine each second, and fights with the deadlines of `net/http`. |
| **When the socket was last seen empty** | Chosen. It needs only `read` and `poll`, and a pause at any instruction makes a request seem older, never newer. |

One goroutine polls all sockets once a second, so an idle connection stays young. `go test ./internal/io/arrival -bench Look` gave 1.1 ms
a round for 4,000 connections. The other options were argued, not measured.

**Buffers.** The socket lies below TLS and the server's own buffer, so it cannot tell which bytes are whose. The server tells it when a
request's head has ended. A request takes the time of the last read made for its head, and one that was read ahead keeps the time of the one
before. A client may also hold pipelined requests that a full socket did not take, so a connection is closed after any request older than 5 s.
HTTP/2 stays off: its streams would share one time.

**Slow is not paused.** Ten seconds from arrival would refuse a large body on a slow link, and any write behind a slow embedder. A longer
limit for all would let a copy outlive a short pause. So the rounds of polling serve as a second clock, which stops in a pause, and what it
counts during a request is added to the request's time. A LangGraph put gets at most 20 s that way, since the shard guards it for only a minute.

**The time travels in the context,** and the Go client applies it to every write and admin call. An option on each call could have been forgotten by
the next route. For the same reason a route refuses an `Idempotency-Key` unless it is listed as taking one.

**Wrong guesses.**

- *Date a request by the first read on its connection.* With TLS that is the handshake, which a client may make long before it sends.
- *`lethe mcp` can check the age itself before it forwards a call.* It can be paused after the check. It stamps the call instead, on the cluster's clock.
- *The drill's late copies can run at the fleet's version.* The floor rose during the pause and refused them first, so the fault proved nothing.

## Versions at a gateway

A gateway held at most 256 leases and refused the next version, so one caller's headers locked out the rest. A share for each key does not
help where all callers have one key, or none. Running a request under another version's lease would change what it means. So a new version
displaces the least used lease of the key that holds most. That is safe because the fence, not the lease, keeps an old version out.
