# Times, fields and age in a search

mem0's users bound `created_at` by a plain date, expect keywords to match the text and not the metadata, and ask for recent memories first.
None could be said to Lethe. Two times with zones already compared as instants, but `"2030-01-31"` compared with `"2030-01-31T01:00+02:00"` by its bytes.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Dates in values | A bound `{"$date": ...}` | Reading every string that looks like a date as one | A released filter would change its meaning, and differ between two nodes during an upgrade. Version 6 refuses the new form. |
| "In the last week" | The caller works out the bound | A relative bound | An index, a walk and a second scan all rely on a row's verdict lasting until it is written again. |
| What ages count from | The newest selected memory | The present | The order is the same. But scores would move between pages, and after 1,075 half-lives away all of an owner's would be zero. |
| The weight | A half for each half-life | One with a floor, or a sum | Only a pure exponential keeps the order whatever the ages count from. It is harsh: choose a long half-life. |
| A negative cosine | Not weighed | Weighed | Age would raise it. As no weight raises a score, the index skips most records before it weighs them. |
| Fields | An index of their own, for each layout | A field's number in each posting | Other searches pay nothing. An ordinary index outlives a re-key, since the names of fields are no text. This one must not. |

## Figures

One node and the Python client shared three cores of a busy machine. A memory has 63 words and 384 dimensions, and a put came before each search.
Each cell is the median of 40 searches in milliseconds, for two runs. The half-life was a quarter of the time that the load took, and at least a second.

| Search | 300 memories | 100,000 |
|---|---|---|
| Text, before this change | 0.62, 0.78 | 1.95, 2.06 |
| Text | 0.61, 0.88 | 2.28, 2.04 |
| Text by age | 0.54, 0.82 | 3.0, 3.8 |
| Text in a field of 8 words | 0.42, 0.70 | 0.83, 0.88 |
| Fused, before this change | 0.91, 1.14 | 10.4, 11.0 |
| Fused | 0.85, 1.26 | 10.8, 11.5 |
| Fused by age | 0.90, 1.21 | 12.3, 12.7 |
| Text, a new `$date` bound each time | 1.5, 1.8 | 211, 210 |
| The first fused search in some fields, a scan | 4.2, 4.3 | 1,010, 1,020 |
| The same by age | 4.5, 5.3 | 1,320, 1,340 |

A bound of `$updated_at` was first treated as any filter: a repeated one got its own index, and a new one read every row. But "a week ago" is new each time.
Now every index holds its records' two times, for 16 bytes each, and such a filter is applied to those. The first run above had the old way, and the second the new.

| Text within a bound that leaves half of 100,000 | As any filter | By the index's times |
|---|---|---|
| A new bound each time | 86 | 10.9 |
| The same bound | 1.6, with a second index | 10.9 |

A filter that also names a field still reads every row when it is new, as `$date` does. The rows are the cost, and not the dates.
Over 140,000 memories, on busy cores, the best of nine searches took 227 ms with a new `$date`, 189 with a new bound on a number, and 16 with one on `$updated_at`.
To close that gap an index would have to hold the field's values, which was not built.

## What the review changed

- **Scores rounded to zero.** The newest selected memory need not match the query. With a half-life of a day, matches from 2010, 2015 and 2020 all scored 0, and came in the order of their revisions.
  Below 2^-900 a score now falls as 1/(1+n) with n more halvings, which keeps the order.
- **mem0's threshold hid old memories.** It applies to the cosine, which the store had weighed. At the default of 0.1, even a perfect match was gone after 3.4 half-lives.
  The adapter now weighs mem0's final scores. The price is that only the best 100 matches compete.
- **mem0's search failed at floor 6** because of `fields`. It now searches the whole value there.

## Tests

The checker knows when a version was written only to within its call and the clocks' error. So its verdict on `$updated_at` has three values, and a weighed score is an interval.
It models a query as one number in one field, which is enough to see a wrong layout during a re-key. `$created_at` and `$date` have a range of seeds of their own, so that the runs of all others stayed as they were.
The checker bounds a `created_at` only by the put whose value a version holds, and by that put's `if_revision`.

A scan by age of over 131,072 records goes a part at a time. That path was run once against the index, with the constant set to 16.

The time that ages count from first went at the end of the shortlist's binary form. That broke lists by key, whose cursors have fields behind their shortlist.
