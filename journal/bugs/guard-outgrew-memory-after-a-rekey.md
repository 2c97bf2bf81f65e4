# After a re-key that lengthened names, one guard took every replica past its memory

**Who found it.** A tester of the fix for guards that took hours.

**How it showed.** A re-key put an owner's name of 3,000 bytes before each key. One guard of 6 MB named 400,000 ancestors by their old keys.
Nodes of 256 MB passed 768 MB and were killed, as in a container. The entry was committed, so the same happened at each start.

**Cause.** The put was given the new name of every ancestor, and only then were they counted. A put that asks for other names kept the origin of every basis likewise.

**Fix.** A put is refused by its 8,193rd ancestor, so no more are kept. Only the origins that are put are kept. Neither changes what a logged entry does.
A line of an import looks at all its ancestors, so the leader refuses one whose guard names over 8,192.

**Cost.** That refusal. Such a guard still takes seconds to apply after a few re-keys, since each name is resolved.

**Test.** `TestARequestHoldsFewOfTheLongNamesThatARekeyGivesItsShortOnes` in `internal/store/shard`.
