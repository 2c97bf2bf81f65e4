# An owner who had been renamed 65 times could not be moved

**Showed.** A tester of names read it in the code, and a test with 70 renames showed it: each line of the export got `invalid_request`.

**Cause.** An export lists all former names, and an import took 64, since each costs it a request.

**Fix.** What bounded the cost is now stated as such: 256 KiB of names in a line, and 64,000 names in a request. Within that a line may have 1,000, like any list of the API.
The command line splits a batch that has too many. Cutting the list short at the export would let an erased copy in.

**Cost.** None for lines that were accepted before. Past 1,000 renames of one owner the line is still refused, with the way out.

**Tests.** `shard.TestAnOwnerWhoWasOftenRenamedMoves`, `transfer.TestLinesWithManyFormerOwnersAreSentInParts`.
