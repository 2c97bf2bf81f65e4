# A purge needed room for a second copy of all rows

**How it showed.** A node with 1,690 MB on a disk of 2,700 MB had one record in a thousand erased. Its next pass filled the disk, and the
node stopped. Every later start failed on `MANIFEST`.

**Cause.** A Scrub's census chose every segment that had any garbage, which is nearly all. One move copied their live values, and only its
end retired any. No other census ran meanwhile.

**Fix.** Every census now chooses only as many victims as fit in a sixteenth of the data and a quarter of the free space. A Scrub notes once
which segments it owes, takes them in such rounds, and waits for each round's removal. Ordinary collecting is a series of its own, and takes
turns with it.

Three things would have undone that bound:

- A page cannot move without a new head, which may be four times its size. So a victim's cost counts the heads.
- An open snapshot keeps what a round has emptied, so rounds that do not wait make the second copy after all.
- Clearing makes garbage faster than moves free it. It gets one Job in five while collecting is behind.

A start on a full disk failed because Pebble writes a manifest before anything can be freed. A running store now keeps a reserve, which the next
start deletes. It grows with the store, so that the hundreds of small stores of a test take none. A disk that an earlier release has filled has no reserve.

**Cost.** The reserve takes 128 MiB, or a 64th of a large store. An owner whose pages lie in many segments has its head rewritten in each round that touches them, and each round takes a census.
A purge so writes more than before. That was not measured.

**Tests.** `TestAScrubNeedsLittleRoom`: 7,664 KiB peak at 8,334 to 8,633 KiB. `TestAScrubMakesNoSecondCopyBesideASnapshot`. `TestAStoreOnAFullDiskOpensAndFreesItsGarbage`,
and `TestANodeThatHasFilledItsDiskStartsAndPurges` on a real node. The first case now peaks at 1,742 MB.
`TestStoreMatchesModel` now also has Scrubs with room for one segment at a time.
