# One owner's renewing lists hold up other owners' puts

**Since then.** Store version 5 fixed it: calls wait at [fair gates in the gateway and the session](../admission.md). The test passes.

**Found by** a tester of the clients. No data is lost and no answer is wrong. Version 3 has it too.

**How it showed.** Three nodes, a gateway and the load shared two cores. 700 callers repeated a list of one owner's 100 memories of 1 KB, with `refresh_ttl`. Eight other owners' puts then took 4 to 10 s, and a few ended as `overloaded`.
The lists were hardly served, with spans of 5 s without any. With 200 callers the puts took up to 8 s, and with 32, or without `refresh_ttl`, 0.3 s.

**Cause.** It is the gateway's session that refuses the puts, unsent (`session/admit.go`), and the Python client repeats them. In one traced run the shard applied about 250 renewals a second, none of which waited over 250 ms in the log.

A renewing list is gauged with small writes. Those that were let in before the limit began are not counted as their owner's, so all owners pay for them.
And they stay: unlike a plain read, one whose reply lapses is repeated also past the limit, and renews again.

| Attempt | The quiet owners' slowest puts |
|---|---|
| None, five runs | 3.8 to 10 s |
| 4 MiB of renewals in a shard's log instead of 32, two runs | 2.5 to 4.9 s, and no more lists were served |
| Count every gauged write as its owner's, four runs | 0.4 to 7.3 s. Some owners waited over 6 s in each run, and the test failed as before. |

By reading, the second fails because an owner's share is at least 64 calls, while the limit for all can fall to one. A fix must retune the gauge, which guards every flood.

**Test.** `TestOneOwnersRenewingListsHaveNoOtherOwnersPutRefused` showed it: 91 of its 100 quiet puts are refused.
