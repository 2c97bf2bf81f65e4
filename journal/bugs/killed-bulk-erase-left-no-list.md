# A killed bulk erase left no list of who is left

**Found by** a tester of the commands.

**How it showed.** After SIGKILL, only the printed lines told who had a receipt. To repeat the command erased again what those owners had saved since.

**Cause.** The file of owners was written only when the command saw that it had to stop.

**Fix.** The file is written before the first erase, with the next owner on its last line, and is truncated after each round of 128 receipts. A command that ends removes it.

**Cost.** The names are in the current directory while the command runs. The last 128 owners of the file may be erased already: a reply that nobody has read leaves no trace at the caller.

**Test.** `TestAKilledEraseLeavesAFileOfTheOwnersWithoutAReceipt` in `cmd/lethe`.
