# A founder that went back to its listed address was ignored for ever

**How it showed.** A tester of membership found it on real processes. Founder 3 had moved, and the others' `--peers` had stayed. After a power loss it got its listed
address back, and node 2 never returned. Nothing was served, and `declare-lost 2` failed at both survivors. A cut between nodes 1 and 2 had the same effect. No data was lost.

**Cause.** A regression from [the fix for a former machine](former-machine-at-the-listed-address.md). Node 1 dropped node 3's mail while node 2 was absent, and could bar node 2 only once it heard node 3.

**Fix.** That mail is dropped only until the process on the detour has been silent for 5 s, counted from the receiver's start at the earliest.
The bound is short since going back is documented, and running a former machine is a mistake. With 10 s, the tester's `declare-lost`, 6 s after the start, still needed its repeat.

**Cost.** Such a founder waits up to 5 s, and a `declare-lost` in that time must be repeated. A former machine could again displace a node that paused for longer.

**Option not taken.** Do not count a neighbour as absent once this node has voted for its loss. That leaves the cut.

**Since then.** Store version 5 ended that: silence no longer counts, and the founder serves once the missing peer is declared lost.

**Tests.** `TestAFounderBackAtItsListedAddressServesOnceAMissingPeerIsDeclaredLost` and `TestAFormerMachineDisplacesNoFounderThatPausesLong` in `internal/node`.
