# A read with long filters was never answered, and stopped other tenants

**Found by** a tester of load and input at the limits.

**How it showed.** A key that only reads sent eight lists, each with 25 `$in` of 20,000 values. All three replicas' nodes used a core for over a minute, and other tenants' calls through that gateway failed.

**Cause.** Each filter had limits, but their sum had none. A node parsed each twice on the connection's reader, which a gateway's tenants share, before it looked at who leads. The read parsed it again, and so did
the fetch after a ranking. So every reply had lapsed, and the session read again and asked the followers too.

**Fix.** A request may have 262,144 items in all, which the sender and the node both count in one pass. Only the leader parses, after the checks of key, rate and deadline, and in a lane if the filters have over 1 KiB.
The read uses that parse. A fetch has no filter, and counts only in the layout of its scan. The node charges the items to its memory.

**Cost.** Filters of over 1 KiB take a turn in a lane and one on the loop before their read. A follower redirects an invalid filter, and the leader refuses it.
A slow scan is repeated once if the shard's first re-key of fields begins before its fetch.

**Tests.** `TestALongFilterIsParsedOnceAndOffItsConnection` and `TestARequestsItemsAreCountedTogether`, in `internal/node`, and `TestAFetchHasNoFilterAndCountsOnlyInTheLayoutOfItsScan`, in `internal/session`.
