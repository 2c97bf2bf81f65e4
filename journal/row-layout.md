# The row layout of store versions 1 and 2

**Problem.** Six of a turn's ten calls are "the newest 20 in a namespace", for owners of 100 to a million
rows. Names may not appear in keys, and a re-key must not change the newest-first order. The layout
that resulted is in `docs/internals/storage.md`. Version 3 [replaced it](packed.md).

| Option | Verdict |
|---|---|
| Rows by hash of the name, with an index by revision | A list is 20 lookups. Not built. |
| Rows by hash of the namespace, then revision | A list of a parent must merge namespaces that it cannot enumerate, and a re-key moves the row's key. Not built. |
| Rows by revision, with indexes by name and by each namespace prefix | Chosen. A list is a scan, a get is two lookups, and a cursor survives a re-key. |

A list scans the rows themselves and turns to the namespace index only when matches prove sparse,
because each index entry costs a lookup. The thresholds (64 misses, plus 8 for each hit) and the 2 KiB
inline limit are estimates, and have not been tuned.

## Measured

`go test ./internal/store/shard -run '^$' -bench . -cpu 2`, on an otherwise idle AMD EPYC virtual machine: one replica on
Pebble without Raft or sync, 1,000 owners of 100 rows of 400 bytes, Zipf traffic. Three alternating runs.

| | b789093 | bad8a7d |
|---|---|---|
| List of 20 | 54, 55, 74 µs; 35 KB allocated | 27, 32, 34 µs; 12 KB |
| Get | 15, 17, 20 µs | 14, 15, 16 µs |
| Put | 47, 49, 58 µs | 42, 45, 50 µs |
| Move, rows a second | 61,000 to 76,000 | 67,000 to 79,000 |
| Restore, rows a second | 43,000 to 56,000 | 49,000 to 56,000 |

The only change that matters between the two is that a page's buffer is sized from its first record.
Growing it by appends had been over a third of a list's profile.

## Missed

The aim was about 20 µs a call over the client and all replicas. The shard alone is over that for a list
and a put.

- A list was meant to be one seek. It is two: the erase state is looked up before the scan, which was a
  fifth of a list's profile. The state sorts just before the rows so that one scan can read both, but the
  scan's lower end comes from that state, and no row may be judged before it is loaded.
- A put of a new record with a one-label namespace writes eight keys and looks up three or four.

## Fewer keys for a put

A put leaves five keys of its own, and each costs a replica about 3 µs over its life in Pebble. Builds that simply left keys out
show the most that any layout could gain. These are single runs, as in [the log's journal](raft-log.md), on a busy machine.

| Left out | µs a put, for each replica |
|---|---|
| Nothing | 44.8, 44.6 |
| The namespace index | 41.7 |
| That, the expiry entry and the request id | 34.5 |

None of the layouts that would get part of this was built.

| Layout | Why not |
|---|---|
| One expiry entry for a bucket, an owner and a block of revisions | It saves a key only when an owner writes twice within 64 s, and the sweep reads the whole block for one row. |
| No namespace index while an owner has few rows | Every delete would have to count rows in the erase state, and busy owners gain nothing. |
| The last few request ids inside the erase state | Every read decodes that state. |

The lookup of a name that is not there cost 12 µs, more than those three keys, and was removed without a change of layout: see
[Disk and memory](../docs/internals/disk.md#lookups).
