# A receipt said purged while the original of a copied directory had the bytes

**Found by** a tester of the known issues.

**How it showed.** A node went on in a copy of its directory. A later erase's receipt said `purged`, and the original still had the text.

**Cause.** The copy knew its original's path only at its first start.

**Fix.** The file `home` keeps the paths of the originals. While a store of the same name is at one, the node claims no purge, and its log says why. It looks once a second, off the loop.

**Cost.** Receipts wait until the original is deleted.

**Still open** for an original that is renamed, unmounted or on another machine, or whose copy first started on an earlier release: `TestNoReceiptSaysPurgedBesideAnOriginalThatWasRenamed`. From its path, the node cannot tell such an original from a deleted one. Only an operator's word could, as for a former disk.

**Test.** `TestNoReceiptSaysPurgedWhileTheOriginalOfACopyIsThere` in `internal/io/server`.
