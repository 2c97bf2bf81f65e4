# A process that could not reach the control group's leader lost every shard

**How it showed.** Five nodes, and a firewall rule between a client and the one that led the control group. After one lease period none of 100 owners was served, and status calls failed too.

**Cause.** Only the leader granted and renewed leases. The other voters named it, and lease time went on.

**Fix.** A session that has an attempt without an answer asks the next voter to pass its call on. That one mails the frame as it came, with its key and the standing of its connection,
and the leader handles it like any other. So keys, rates, each key's share of leases, not-after times and the drain proof have no second path. No entry changes. With the same rule, 16 of the 100 owners were unserved.

- Mail may be repeated, so the leader takes each passed call once. Otherwise one copy could apply after the other's refusal.
- A voter that gets no answer says `outcome_unknown`.
- The calls share a connection with Raft. A key has at most 1 MiB of them under way at a voter, and four questions whose answer may list the fleet.
- A released client cannot ask, so its lease calls are always passed on. Nothing is passed on to a released leader, which would skip it.

| Considered | Why not |
|---|---|
| Pass every call on | A session asks all voters when the leader is slow, which would multiply the load that made it slow. And it would never learn who leads. |
| The voter checks the key, and passes on a name | Its keys may be out of date. |
| Hand the leadership over | Another process may be unable to reach the next leader. |

**Cost.** Behind a rule that drops packets, each call to the control group takes 250 ms longer. A leader that is slower than that gets each call twice.
An admin call that the leader refuses without logging it ends as `outcome_unknown` while the direct attempt is unanswered.
A released client's status and admin calls still need the leader.

**Tests.** `TestOneUnreachableNodeCostsOnlyItsOwnShards`, `TestAdminCallsGoRoundAnUnreachableLeader`, `TestALeaseIsKeptWithoutAWayToTheLeader`, and those in `internal/node/passon_test.go`.

**Found by.** A stress test of `0a752e6`.
