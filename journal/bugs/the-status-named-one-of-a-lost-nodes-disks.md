# The status named one of a lost node's two disks

**Found by** a tester of the operator's tools. The status said to destroy a lost node's former disk, and to declare that. The declaration vouches for its last disk too, so receipts said `purged` while that had the bytes.

**Fix.** For a lost node the status names both. **Test:** `TestTheStatusNamesAllDisksThatADeclarationVouchesFor`.
