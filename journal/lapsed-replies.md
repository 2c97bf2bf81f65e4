# When a lapsed reply may still be shown

## The problem

A batch that reads and writes runs its reads on the state from before its entry. If they were slow, the node gave the reply a new validity,
provided that the deadlines *in the reply* had not passed, and it looked at the rows only if the owner's epoch had changed. A touch or a put
brings a deadline forward and changes no epoch. So a batch showed a memory 4 s after its deadline. It also missed an erase that took
the memory by a source that it had been given meanwhile.

The gateway and the command line answer the same question for a slow reader, each with its own copy of a rule. Both looked the memory up by name, and were right.

## The rule

`memory.Sighting.Stands` is now that rule, and all three call it. A memory stands if its name still has that revision, or if it has lived
throughout under that name, its own deadline has not passed, and no erase can have covered it. The callers differ only in what they know of erases:
the node reads the evidence, and the others compare epochs. The session's follow-up to a slow scan needs no rule, since it hands on only what it has just read.

A batch may show what it has itself erased, and that has no row to look up. A first patch matched the reply's names against the batch's erases.
That withdrew a summary which the batch had listed and then erased with its source, since a list shows no ancestors. So the reads, which still have the
earlier rows, now note which revisions the batch takes.

## What failed

A story in which the batch erases what it lists hung the node's test for ever: its harness repeats a stalled batch until a second read is served.
That story is told against the shard instead.
