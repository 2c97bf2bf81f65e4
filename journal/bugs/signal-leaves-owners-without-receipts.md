# A signal left erased owners without a receipt

**Found by** a tester of the commands' fixes.

**How it showed.** After Ctrl-C or SIGTERM, a bulk clearing had erased 768 owners and printed 640 receipts. To go on cleared the other 128 again, with what they had saved since. After SIGHUP, as from a dropped SSH session, there was no file of the owners who were left.

**Cause.** The signal cancelled the calls that were under way, and SIGHUP was not caught.

**Fix.** After any of the three, the command begins no more erases, and gives those under way 5 s. A second signal does not end it for 10 s.

**Cost.** Ctrl-C takes up to 5 s if the cluster does not answer. SIGKILL still leaves only the printed lines, and up to 128 owners in doubt. To cover it, every run would have to keep all its names in a file.

**Test.** `TestASignalLeavesNoErasedOwnerWithoutAReceipt` in `cmd/lethe`.
