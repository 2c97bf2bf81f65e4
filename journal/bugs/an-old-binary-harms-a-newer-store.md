# An old binary condemned or spoiled a store of floor 7

**How it showed.** A tester of the disk store went back to version 6 after the raise, with less memory. It recorded the store as damaged, and version 7 then told the operator to discard every replica.
If no owner had been written back since the raise, version 6 instead rewrote the store before it refused it. Later an erase destroyed its neighbour's value, and other erased values outlasted a receipt that said `purged`.

**Cause.** A node replayed its tails before it read the floor, and wrote them back if they did not fit. Version 6 cannot decode a new root, and calls that damage.
Without such a root it takes an annex for an owner, and puts two large values into one page. Version 7 dropped or kept those pages unread.

**Fix.**

- A node reads the floor before it opens its rows. From floor 8 it marks its store with `store/behind/floor-8`. Every release since version 4 first reads `store/behind` as a note, and so stops before it writes. The real note has moved into that folder.
- A store at floor 7 always has one root in the new form, the latch. So an old binary's census fails before it writes a row.
- A `damaged` file that only says that a root cannot be decoded is checked by decoding all roots, and removed if they are sound. That needs no signature, since the check is exactly the claim.
- An old binary gives an annex's pages an index, and version 7 never does. That mark costs no read, and travels with snapshots. A fold reads the pages of such an annex before it drops them.
- A store without the latch is searched once, at the start. That completes the annexes' roots, deletes the large values that no row refers to, and [gives the others a page each](a-mended-store-is-spoilt-again.md).

With the real binaries, version 6 spoiled 106 annexes of one node, and version 7's first release then kept 46 of 240 erased values through a purge. After a start on this build and one more purge, none was left.

**Not chosen.** Reading every page that could hold two values would have cost a read for each delete of a large value, for ever. The folder cannot be used at floor 7, since version 7's first release would stop at it too.

**Left.** A value that version 7's first release has already destroyed cannot come back from that disk. The comparison of replicas finds it, as does a read of it. That release also obeys the wrong `damaged` file.

**Cost.** One key. The first start of a store that is already at floor 7 scans its roots, and reads one head for each owner with large values.

**Tests.** `test_an_older_binary_with_less_memory_does_a_store_no_harm`, `TestADeleteTakesJustItsValueFromASharedPage`, `TestTheAnnexesThatAnOlderBinaryHasWrittenAreMended`, `TestANodeReadsTheFloorBeforeItWritesToItsStore`, `TestAStartWritesNothingToAStoreOfALaterVersion`, and `TestWhatAReleasedBinaryStoredOpensWhole` with each release from version 4 on.
