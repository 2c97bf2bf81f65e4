# A forked child got another owner's memory

**How it showed.** A parent warmed up an `AsyncLethe` and forked. Its children read their own owners on the loop that they had
inherited, and one that asked for `owner1` got the memory of `owner2`.

**Cause.** The asyncio pools were keyed by loop alone, so all the children wrote to the parent's socket and read each other's replies.
No client compared a reply with its request.

**Fix.** The pools are keyed by process and loop. That is not enough: an inherited loop still watches the parent's sockets, and would
read the parent's replies. So at a fork the child points those descriptors at a connection that has ended. Closing them would let the
numbers be reused under the loop.

The Python, TypeScript and Go clients also refuse a reply with a memory that the request did not ask for. TypeScript took any reply
with an `epoch` as the acknowledgement of a put or an erase, and now needs its `revision` or `receipt`. An acknowledgement names no
memory, so two of one kind still cannot be told apart. Go matches replies by a number in each frame.

**Cost.** `aiohttp` 3.12 or later, for its `socket_factory`. One comparison for each memory, and in Go for each result.

**Not taken.** Holding a Go reply's place against the request's: a client that has not yet heard of a rename has another place for
the same owner.

**Tests.** `test_children_that_inherit_an_event_loop_share_no_socket`, `test_another_reads_reply_is_not_handed_on`, its twin in
`faults.test.js`, and `TestAnotherRequestsReplyIsNotHandedOn`.
