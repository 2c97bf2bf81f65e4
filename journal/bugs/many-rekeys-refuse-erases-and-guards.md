# After many re-keys, erases ran out of time and guards were refused

**Found by** a tester of the fixes to stalls.

**How it showed.** After 200 re-keys there and back, a batch of 1,000 erases ran out of time. After 125 in a chain, a guard of 100 reads got `too_large`.

**Cause.** A record that went there and back is a holder of its name each time, and the leader's proof took each holder back through all re-keys.
A guard was charged for each name of a read as for a whole walk through the re-keys, though one walk finds them all.

**Fix.** The proof takes each name back once. On one shard in memory, that batch took 10.4 s before and 0.36 s after, in one run each.
From floor 6 a read is charged one walk. After 200 in a chain, a guard of 340 reads then took 0.23 s there.

**Still open.** The charge is a part of an entry's effect, so floor 5 keeps it. And each namespace that was read still costs a lookup for each of its names and eras, which is real work.
To look only at the eras since the read would miss an erase by a retired name.

**Tests.** `TestTheWorkOfAnEraseGrowsEvenlyWithRekeysThereAndBack`, `TestAGuardOfAHundredReadsHoldsAfterAChainOfRekeys`. `TestAGuardOfAHundredNamespacesHoldsAfterAChainOfRekeys` is expected to fail.
