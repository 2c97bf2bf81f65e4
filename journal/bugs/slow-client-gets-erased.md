# A gateway went on sending erased memories to a slow client

**How it showed.** A LangGraph client asked for 18 MB and read slowly. The owner was erased, and the receipt said `purged`. Twenty seconds later the
client got all 20 items, most of which had still been in the gateway.

**Cause.** The gateway checked a reply's validity once, and could then write for 60 s.

**Fix.** The check now sits at the socket, below TLS and the HTTP server's buffers, just before each `write`. When the validity has lapsed, the gateway gets
the reply's memories again by name. If all stand, their new validity lets it go on; if not, the connection ends. A memory that was overwritten meanwhile stands only
if its owner has had no erase and its own deadline has not passed. Listings of names are made again, and MCP's replies pass the same gate.

| Not chosen | Why |
|---|---|
| End the connection when the validity lapses | A slow link would never get a large reply. |
| Run the request again, and compare | Any new write changes a list, so live memories would be withheld. |
| Compare only the owner's epoch | It misses a shortened deadline and a new policy, and an unrelated erase would cut the reply. |

**Cost.** While a client is taking a lapsed reply, its memories are read again, at most once in 750 ms and only when the socket has room. The owner's erases wait up to
750 ms meanwhile. What the kernel has already taken is beyond reach.

**Test.** `gateway.TestASlowClientGetsOnlyWhatMayStillBeShown`.
