# A bulk erase took owners twice, or left them without a receipt

**Found by** a tester who followed the manual as a new user would.

**How it showed.** The printed `--skip` cleared 95 of 100 owners again. A tenant's clearing cleared a talking user three times, and then failed. A prefix that was run again left 128 of 500 owners without a receipt.

**Cause.** 128 erases run at once, but `--skip` counted only those before the first failure. A prefix was walked until no owner had a live memory, which suits only closings, and cannot find an owner whose erase is in doubt.

**Fix.** A run keeps the set of owners who have a printed receipt, and takes nobody twice. At a failure it writes all the others to a file for `--owners`. A prefix is listed whole before the first erase, and a clearing lists it once. A tenant's closing says whom it has not closed.

**Tried first.** On paper, feeding the lines with receipts back in. They do not say which erase they are of, so a list from a narrower erase would skip owners.

**Cost.** `--skip` is gone. A tenant's names are held in memory, and a failure leaves names in a file that only its user can read. A command that is killed writes no file; the feed has its receipts.

**Test.** `TestAClearingTakesEachOwnerOnce`, `TestOwnersWhoAreErasedWithoutAReceiptAreLeftForTheNextRun` and `TestAListIsErasedOnlyIfAllOfItCanBeReadAndSaysWhereToGoOn` in `cmd/lethe`.
