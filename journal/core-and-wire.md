# A pure core, orders and reports, and two encodings

**The core has no I/O**, so that the simulator runs the shipped code. A shard's state is an immutable
value, swapped under a lock together with the commit of its batch. Reads then run on any goroutine
with one snapshot of rows, time and rules. Running reads on the loop was rejected: it caps a node at one
core, and one long search would stall the heartbeats.

**The control group orders, and shards report.** The alternative was for its leader to call each shard
and track the calls. That state dies with the leader, and every step needs its own recovery. With a
published set of orders that only move forward, a stale or repeated message is harmless, and a new leader
of either kind has nothing to recover.

**The Raft log is in Pebble**, with the state. Commits are durable in order, so the state is never ahead of
the log, a snapshot and its log change in one batch, and one sync serves all groups. The price is that
each entry is written to a memtable as well as the write-ahead log. A log of its own has not been built
or measured; `raftlog` is the only package that would change.

**Two encodings.** Requests, rows and peers' mail use `codec`, where one method lists a type's fields for
both directions and decoding copies nothing. Protobuf was rejected there because a list of 20 would cost
about 80 allocations in the client. Everything else is JSON: it is off the hot path, tolerates new
fields, and the admin API and the proofs need it anyway.

**An owner's name is in each row.** It costs a few bytes a row. In return, renaming an owner is an ordinary
move with the same quarantine and proof, and an erased owner's name leaves with its rows.

**A touch makes a new revision.** Keeping the revision would mean that a quarantined copy, a cursor or an
`if_revision` could match a record whose deadline has since changed.
