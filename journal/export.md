# An export that revives nothing and keeps its order

## Revival

The interface gives each line `expires_at` and `if_epoch`. Listing the ways in which a record dies showed that these
miss three: a touch that shortens the deadline, a rewrite followed by expiry, and a policy set after the export. None
raises the epoch, and the line still has the old, later deadline.

| Option | Why not |
|---|---|
| Raise the epoch on those too | Every touch could refuse a summarizer's write, and a policy would have to visit every owner. |
| `if_revision` on every line | Right in the same cluster, and refuses every line in any other. |
| A flag on `import` | Whoever forgets it revives records, and lines posted with curl are not covered. |
| **`origin`: a revision, and a hash of cluster and name** | Chosen. The gateway treats it as `if_revision` where the hash matches, and ignores it elsewhere. |

The hash covers the name, so that editing the owner to make a copy works. The price: a second import of one file into
its own cluster skips everything, at one refused request a line (5,881 lines of 8 owners took 2.7 s, against 0.2 s for
the first).

## Order

A list runs newest first, and an import must go oldest first. Reversing in memory fails for an owner with a million
rows, and would hold content far beyond its validity. So the export walks down keeping only cursors, and reads each
page again on the way up. A record that is rewritten meanwhile moves to the head of the list, which is read last, and
the same loop goes down from there until it meets what it has written. Owners above one page are read twice.

Single runs on a shared 32-core machine at a load average near 70, three nodes, 300,000 records of 400 bytes: import
6.9 s, export 16 s. Three quarters of the export's time is the command's own CPU; it handles one owner at a time, so
that its output is in a repeatable order.
