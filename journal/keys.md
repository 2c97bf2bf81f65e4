# Where keys are checked

**Problem.** Five doors lead to memories, and the Go client passes no gateway. A revoked key must stop at once, although
the control group is on no read path. The options were argued, and only the chosen ones built.

| Who checks | Why not |
|---|---|
| Gateways for HTTP, nodes for the binary protocol | Two checks, and each gateway would hold a key to everything. |
| Signed tokens | No lookup, but revoking needs a list anyway. |
| Nodes alone; a gateway forwards its caller's key | Chosen. A gateway also keeps the digests, only to spare itself strangers' bodies, leases and embeddings. |

The key wraps the frame and is not in the request, because a write's request is its log entry.

| Revoking | Why not |
|---|---|
| Wait for the nodes that are up | One that is cut off from the control group, and still leads, keeps the key. |
| Keys expire with lease time | That stands still while the control group is down. |
| Shards log the keys' revision, like a fence | Chosen. A write's entry carries the revision that let it in, so the check is made at apply. |

The price is that a leader with older keys than its log serves nobody until it has them. Any node passes them on.

**The first key.** A cluster that is open until its first key has a window in which anyone can take it. With TLS there is
none: the nodes' certificate makes the first key, which gives it no power that it lacked.
