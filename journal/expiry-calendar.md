# Each shard keeps a calendar of its expiry buckets

**Problem.** The expiry index is keyed by bucket, then place, with no shard id, so that a split moves no
rows. All shards of a node therefore share each bucket. The first plan had 4-second buckets, and a leader
that scans the due ones and names the rows in the log. Three faults showed on paper; none was measured.

- An idle shard logs nothing, so its cursor stands still. Several times a second it would step over
  every tombstone that its neighbours had left since.
- A snapshot or state hash would seek into every bucket of every shard on the node to find its own.
- A year of lifetimes is 7.9 million such buckets.

| Option | Verdict |
|---|---|
| The shard id first in the index | A split rewrites the whole index. |
| The next due time in the shard's state | Finding the one after it still walks the neighbours' buckets, and that walk cannot be cut short alike on all replicas. |
| One key for each bucket that the shard uses, under its own id | Chosen. Idle is one seek, and a split need only copy the calendar. A put writes one more key. |

Buckets now widen with the lifetime, up to 1,024 s, which makes a year about 31,000. An expired row stays
on disk, hidden, for that much longer.

Sweep entries name no rows. Every replica holds the same cursor and finds the same rows from it, so a
list in the entry would only be read twice and could be stale.
