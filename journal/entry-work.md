# Bounding the work of an entry

**Problem.** A batch of 999 filtered lists and a put, on 50,000 rows, took its shard down for 82 s. Each replica rehearsed the
reads as it applied the entry, to refuse the writes if the reads would fail. Reading the rest of `Apply` found more of the kind:

| Request | Work |
|---|---|
| 1,000 touches of a 1 MiB value | Copies a gigabyte |
| 1,000 overwrites of rows with 1,024 ancestors | Deletes a million keys |
| A namespace erase behind many others | Its own sweep doubled without limit |
| A put that is checked against the erases of the last minute | One lookup for each of them |

| Option | Why not, or why |
|---|---|
| Limits on the request's shape | The cost lies in what is stored. A limit that is safe for megabyte values forbids ordinary batches. |
| Measure on the leader before proposing | The rows can grow before the entry applies, and every batch is applied twice. Used below floor 3, where an entry's meaning cannot change. |
| A budget for each kind of work | Each new feature must remember to have one. |
| **Count keys and bytes at the batch, and undo a request that passes a bound** | Chosen. The bound is part of the entry's meaning before it is proposed, and covers code that is not yet written. |

Past the bound the meter acts like a failed disk: reads find nothing. The code already had to survive that, so nothing needs
to check the meter in its loops. The price is that a change to the number of lookups is now a change to how an entry applies.

Reads no longer run in an entry at all. So a read that fails for what it finds can no longer refuse the writes, and fails alone.

With its own sweep bounded, an erase can leave the list of pending erases growing, and every row is judged against that list. So
keys count for more as the list grows, and at 512 a further large erase waits for the sweeper. Until now no erase was ever refused.

**Wrong guess.** The first limit was 64. But an owner with 20,000 derived records leaves an entry in the list with every namespace erase,
however small, and 500 such erases had not ended after 48 s. Each also judged every derived row against all the others. Now an
erase's sweep judges only the rows that it covers itself.

A rollback's batches, splits and the cost of those 500 erases were [bounded later](growth.md).
