# Bounds on the control group

**Problem.** A call was limited to 1 MiB as it arrived, and names were clipped as the entry applied. In between, the leader encoded all
waiting calls again as one entry. JSON turns `<` into six bytes, so forty renewals from a read-only key made an entry of 240 MB. The
transport dropped its frame without a word, the leader went on leading by heartbeats, and nothing committed again.

**Where to check.**

| Option | Outcome |
|---|---|
| In `Apply`, behind the store floor | Too late for the size of an entry, and it leaves a cluster open until the floor rises. Used only for the remembered calls and the audit trail, whose stored form changes. |
| On arrival, against the state | Thousands of calls pass against one state. |
| Sizes on arrival, and room as a call goes into a command | Chosen. One command is in flight at a time, so a table overshoots by one command at most. Replicas of any version apply the same entry. |

Counts alone bound nothing: 10,000 keys with escaped owners of 4 KiB are a view of 240 MB. Each table therefore has a size too, and
`TestAFullViewFitsAFrame` fills them all.

**Sharing among keys.** A fixed quota for each key fails both ways, since one key may serve all 10,000 processes, and there may be 10,000
keys. A key may instead take more only while it holds less than is left, which is how switches share packet buffers. One key stops at half, and
a second at half of the rest. About seventeen keys together can still fill the table of leases; revoking them needs no lease.

**A cluster that is wedged already.** Sending the entry in parts was weighed. It needs flow control, because a connection queues 64 MiB, and
older peers could not take the parts. But no other replica can have an entry that fits no frame, so it was never committed, and its holder drops
it as it starts. An entry within about a hundred bytes below 32 MiB may or may not have been sent. It is kept, and the node logs an error if it cannot send it.
