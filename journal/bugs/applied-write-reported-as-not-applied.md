# An applied write was reported as not applied

**Who found it.** A tester of the clients, and one who followed up the others' leads.

| How it showed | Cause | Fix |
|---|---|---|
| In TypeScript, 117 of 127 aborted puts threw another write's `RevisionMismatchError`, and were applied. | An abort's reason passed for the cluster's word. | A write in doubt that is aborted always throws its own `OutcomeUnknownError`. |
| A put's reply was lost, and a second endpoint with a wrong path gave `not_found`. | That code passed for the write's result. | Such a reply rules its endpoint out, and settles nothing. The clients know it by its words, since released gateways give no other sign. |
| A proxy repeated a put after a gateway was killed. The next gateway said `below_floor`, and the put was saved. | The client saw one attempt, and its refusal. | A write with an idempotency key looks that up before it gets `below_floor`, and gets `outcome_unknown` if the shard remembers it. Through a proxy, the clients take no such refusal for final. |

**The lookup** needs no lease, since it shows no record. It first gives the other copy 250 ms to get through the log, so each such refusal takes that much longer.
Behind nginx, all 57 puts that failed and were applied then raised `OutcomeUnknownError`.

**What the lookup left.** The first copy can apply after the lookup, or the lookup can fail. `overloaded` and `unavailable` come with no lookup, though a client repeats those under the same key until its timeout, and so learns the result if any attempt gets through.
No fix is whole while a refusal through a proxy keeps its code. Take two histories: in one the proxy's first copy applied, in the other it sent none, and in both no gateway reaches the shard afterwards. Every reply is the same in both.

| Option, by reasoning | Why not |
|---|---|
| Log the refusal under the key | It would be final for the client's own next attempts too, which have that key. During a drain they could no longer go to a gateway that holds a lease. It would take an id for each attempt, and does nothing for `unavailable`. |
| The client asks again once its not-after time has passed | That answer is final, but comes 4 s after the call's timeout, for every plain refusal. It too needs the shard. |
| Look up the key before `overloaded` | A gateway sheds a request before it decodes it, to spare itself and the shard that work. |
| Call every such refusal unknown | No write would ever get `below_floor` or `overloaded`. |

**The second fix** calls it unknown only where a proxy may be. A write has a `Connection` header of its own, which is for one hop, and a refusal says whether that arrived. Headers such as `Via` or `Server` would not do, since not every proxy adds one. nginx and HAProxy 2.6 were tried, and both are noticed.
The doubt changes only the error, so the budget of retries works as before. The command line's writes had no key, and a proxy's second copy of a conditional put got `revision_mismatch`. They have one now.

**Cost.** Behind a proxy, or at a released gateway, a write that is turned away until its timeout raises `outcome_unknown`. Each write has 38 more bytes. The command line speaks no HTTP/2 to a proxy.

**Tests.** "an abort's reason says nothing of a write in doubt", and `test_a_wrong_path_says_nothing_of_a_write_in_doubt` with its twin. `TestAKeyedWriteBelowTheFloorLooksUpItsKey` and `test_the_repeat_of_an_applied_write_is_not_refused_as_below_the_floor`. `test_a_write_that_a_proxy_repeats_is_not_said_to_have_failed`, with its twins in TypeScript and Go.
