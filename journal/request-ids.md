# A home for request ids

## The problem

Each write left its outcome under a random key, for 12 to 24 minutes. That is the worst case for Pebble: a cold walk of the skiplist, and a rewrite at every level.
Hardly any is read again. At 100,000 puts a second there are up to 144 million, so even a Bloom filter of them all does not fit a small node.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| A hash index of all ids in memory | 4 bytes each are 576 MB, and a start must read them all. |
| Ids among the owner's rows, or in its erase state | Every read pays for them, and a seldom owner writes more bytes than before. |
| Blocks as replicated state of the shard | A split would copy them. |
| Sorted runs in segments | The census, pins and arrivals would each need a case for them. |
| Sorted runs as 4 KiB values in Pebble, found by the not-after time | Chosen. Pebble gives the index, checksums, snapshots and range deletes, for one key in 40. |

All attempts with a random id share their not-after time, and new requests have nearly the newest. With that time in the key, a lookup concerns one or two runs, so runs are never merged
and only the newest need filters. The pairs keep the order of their keys in hashes and snapshots, by a merge of the runs. What a snapshot brings lies in Pebble as plain keys.

**An idempotency key has no such time,** so those ids stay in Pebble. That includes the writes of the Python and TypeScript clients. If they sent one not-after time with all
attempts under a key that they have drawn themselves, theirs could be dated too.

## Figures

`go test ./internal/io/disk -run '^$' -bench Puts -benchtime 1000000x` on six cores of a busy virtual machine, in CPU µs for one replica's put, with 2,000 owners:

| Ids | Two runs |
|---|---|
| Keys in Pebble | 11.3, 10.2 |
| Dated | 8.3, 8.5 |

That is about 7 µs a put over three replicas, where 10 was the estimate. Twenty million ids alone cost 1.6 to 2.0 µs each, lookup included, with no growth after the first five million.
They took 554 MB of tables, with outcomes of zeros. The oldest was found in 0.2 ms, and a scan of a sixteenth of them took 0.7 µs each.

## What failed

The first version was 10 to 12% **slower** on a cluster, in two single runs. Its table was a Go map with keys of 49 bytes, its sort compared keys where they lay, and each
lookup also asked Pebble's filter for what a snapshot might have brought. All three were misses of the processor's cache. An index of 8 bytes a slot, a sort on
copied prefixes, and one number for the last window that a snapshot has touched took their place.

## The steps in store version 7

| Step | What happens |
|---|---|
| Commit | The outcome joins a table in memory, and that table's log. |
| Seal | A full table is sorted, off the loop, and stored as a **run** of 4 KiB blocks. A table has a 32nd of the owners' memory, up to 8 MiB. |
| Look for a repeat | Only tables and runs that span its not-after time can have it. The newest 64 runs have a Bloom filter, so a new request hardly ever reads the disk. |
| Forget | A window's runs go once the node's last shard has forgotten it. |

The attempts under an idempotency key share no time, so each such outcome has a key, behind [a filter](../docs/internals/disk.md#lookups).
