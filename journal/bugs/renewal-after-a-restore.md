# After a restore, a renewal gave a shortened record its whole age

**Showed.** A tester of names put a memory, backed up, touched it to 60 s, and restored. One renewing read then gave it 60 s plus the time between
the put and the touch: a year, for a memory of that age. Seeds 71020 and 71024 of the lifecycle model failed for the same reason.

**Cause.** A restore lowered the row's deadline, and kept its `updated_at`. A row with no stored lifetime renews for the time between those two.
One that had been renewed kept its older, longer lifetime.

**Fix.** With the deadline, the row gets the lifetime from the note's time to the note's deadline. Notes, rows and items keep their forms, so it works at floor 3 too.

**Cost.** A few bytes in each such row. If it was an import's line that shortened the record, the lifetime is what that line had left. Nothing else was tried.

**Test.** `shard.TestARestoreShortensALifetimeWithItsDeadline`.
