# Walks that survive writes, and renewal in the shard

## Walks

A cursor was the next revision. A touch or an overwrite moved a record above it, so the walk skipped a live record. A commit or a rollback
between pages gave an empty last page: 10 records of 30, and no error.

| Option | Why not |
|---|---|
| Fail the walk when the owner has been written to | A busy owner could never be read. |
| Hold a snapshot for the walk | It dies with the leader, and keeps erased bytes. |
| Order lists by creation | Lists are newest first by last write, and the main job reads them so. |
| Walk again over what was written meanwhile, until nothing was | It never ends beside a faster writer. The export did this. |
| Leave a forwarding key at each replaced revision | Exactly once and in order, but every overwrite pays a key, and cursors expire with those keys. |
| Show all rewritten records at the end, by first revision | It ends, but a loop that updates what it reads sees everything twice, at a cost that is quadratic. |
| **The same, but the cursor notes which may be owed** | Chosen. A row keeps its first and its previous revision, a few bytes and no key. A rewrite of a revision that the walk has passed is not owed. |

The cursor holds a range of first revisions, not a set, so that its size is fixed. That is why a record can come twice.

The iterators read a lapsed page again, and used to skip revisions at or above the last one yielded. Rewritten records break that. The first
replacement skipped records created after the first page's newest write, and was wrong: an import keeps its source's times. Now they remember what they yielded,
and read a lapsed first page again with a limit of one, which gets them to a cursor.

A page that is slow to find is named first and fetched afterwards. If one of its records was rewritten in between, the whole scan ran again, and
met the same writer. Leaving that record to the end of the walk would make a first page miss a live record. Fetching its newest revision would
mix two snapshots. So the second scan gets the first one's findings in its cursor, skips what that has ruled out, and is a snapshot of its own.

## Renewal

The gateway and both LangGraph packages each renewed with a touch, whose lifetime was `expires_at` less `updated_at`. That reordered the list (three
pages by offset missed 20 of 30), overflowed for the year 9999, took a policy's deadline for the record's own, and gave an imported record only the time that it had left.

| Option | Why not |
|---|---|
| Log the read, and renew what it finds as it applies | A scan or a ranking would run on every replica and hold up the log. |
| A second request from the client, naming revisions | Two round trips inside one validity, and logic in each client. |
| **The leader reads, logs the revisions in its reply, and then answers** | Chosen. The entry has no names, needs no request id, and has at most 256 rows. |

Each attempt carries a not-after time 2 s ahead. Without it, a copy that was delayed in the network could renew at any later time, and the checker
could put no bound on any deadline in its scope.

A record without a deadline is not renewed, as before, so that reading it stays free of writes. The checker first assumed otherwise, and the simulator
showed the difference: a policy that is set later counts from that record's last write.

## A search of many pages

`store.search(limit=100_000)` over 60,000 items failed, since its first pages had lapsed before the last came. All must be valid at one moment.

| Option | Why not |
|---|---|
| Ask at the end whether the epoch is the same | It misses a shortened deadline and a new policy, and needs the caller's clock for the deadlines that it has seen |
| A stamp of the owner's last write and the policies | Beside any writer the search would never end |
| Count the records by an offset | It tells that one has gone, and not which. Steady expiry would starve it |
| **List the live revisions** | Chosen. It passes the barrier, so it needs no clock and misses no cause, and runs make it short |

On two cores the 60,000 items took 1.6 s from Python, and 1.8 s beside a writer that put and erased. Through the gateway's route they took 0.6 and 0.8 s.

## A ranking of many pages

A search by query has only offsets. Its pages first overlapped (`477bdd26`), which covers memories that go. But a batch that rewrites the best and the worst as each other
leaves every edge in place, and one of the two is missed. Beside 50 such batches a second, the gateway's route missed one in 17 of 30 searches.

| Option | Why not |
|---|---|
| The same epoch and newest revision before and after | An expiry changes neither, and moves both offsets and BM25's statistics |
| An overlap with equal scores | The swap above changes no other score |
| One ranking of revisions from the node, fetched afterwards | It would never refuse, and is the next step if refusals matter. Not built: it needs a new call in the wire and the API, and floor 4 would still need another rule |
| **Read until two readings in a row agree, at most six times** | Chosen. It needs nothing of the node, and is blind to no cause |

Every other reading begins with half a page. With the same edges, a writer in step with the pages could mislead both alike.

It costs a second reading, and a refusal beside a writer that never rests for that long. These are single runs on one node, with both versions and a third job on four cores:

| Hits, and swaps a second | Route, before | Route, now | Python, before | Python, now |
|---|---|---|---|---|
| 2,500, none | 25 ms | 34 ms | 132 ms | 202 ms |
| 2,500, 10 | 1 of 30 wrong | All right | All right | All right |
| 2,500, 50 | 17 of 30 wrong | All right | All right | All 30 refused |
| 20,000, none | 364 ms | 500 ms | 805 ms | 1,169 ms |
| 20,000, 2 | 2 of 5 wrong | All right | All right | All 5 refused |

So Python now refuses searches that it got right in this run. Its miss showed only once a proxy put one swap between two pages.

## The rules at store version 7

A page first looks through the owner's writes since the page before. The rewritten records must be sorted, and the shard's leader keeps that order for the
pages that follow, at 16 bytes a record. If it has no room, or the leader changes, a page sorts them again.

A page that takes over 250 ms to find, as a filter over a very large owner can, is not scanned again if one of its own records is rewritten in that time:
the next try looks only at what the first one found, and at the writes since. The same holds for a search, a listing of namespaces, a list by key, and a page with an offset,
if the offset and the limit together are at most 1,000. A search, a listing or a list by key does scan again if something that it had left out may now belong in its result.

A page by `"-key"`, or with a `start`, in a thread whose keys rise looks only at its own records and those with higher keys. So the latest costs three rows in a thread of any length.
Any other page scans its namespace. Once two such pages have each passed over 256 rows, the node keeps the keys' order in memory while it has room, and later pages cost about their own records.
While a re-key of the namespace is open, a page with a `start` or an `end` looks at all rows.
