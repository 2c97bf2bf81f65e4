# A receipt said purged while the original of a copied directory had the bytes

**Found by** a tester of the known issues.

**How it showed.** A node went on in a copy of its directory. A later erase's receipt said `purged`, and the original still had the text.

**Cause.** The copy knew its original's path only at its first start.

**Fix.** A store that starts at another path, in another inode, takes a new disk name. Its original is then a former disk: receipts wait, the status says why, and `lethe node declare-destroyed` ends the wait. A directory that was only moved keeps its inode and its name.

**What failed first.** The node watched the original's path, and confirmed purges once nothing was there. It took a renamed or unmounted original for a deleted one, and only its log said why receipts waited.

**Cost.** A copy needs the operator's word, even after its original is deleted.

**What cannot be fixed.** A copy that starts at the same path on another machine has the same bytes and the same path as a volume that was attached there, which has no original. Device numbers and host names change in ordinary restarts, so they cannot tell the two apart. Nor can a store know of a copy that never starts.

**Tests.** `TestReceiptsWaitForTheOriginalOfACopyUntilItIsDeclaredDestroyed` and `TestNoReceiptWaitsAfterADirectoryIsMoved` in `internal/io/server`.
