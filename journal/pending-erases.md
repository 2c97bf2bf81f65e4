# Bounding pending erases without refusing one

**Problem.** A namespace erase should be one small entry whatever the number of rows, and
no read should depend on the sweeper. But every read decodes its owner's pending erases and holds each
older row against them. A burst of 10,000 that outruns the sweeper would slow that owner's reads by as
much.

| Option | Verdict |
|---|---|
| Refuse an erase while the list is full | An erase is the one request that should not be refused for load. |
| Key each pending erase by its namespace's hash | A lookup for every prefix of every name of every row, under each past name mapping. |
| Finish the oldest erase when the list is full | One entry may delete a million rows. |
| Let a further erase delete its own rows, with an allowance that doubles as the list grows | Chosen. |

The first 8 cost nothing. After that an erase stays pending only if it has more rows than its allowance
of 64, doubled for every 4 more waiting. For an owner of a million rows the list stays below about 70.
The price is that an erase's entry is no longer always small work: behind a stalled sweeper it may delete
thousands of rows. `TestPastErasesDoNotSlowAListEvenWithoutASweeper` counts the bytes that a list reads
after 10,000 erases with no sweep at all.
