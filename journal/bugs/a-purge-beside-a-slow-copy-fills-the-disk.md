# A purge beside a slow copy filled the sender's disk

**Found by.** A tester of crashes and full disks, from a listed suspicion.

**How it showed.** Full disks held large values, and a slow node fetched a snapshot. After 25 s its sender exited with `the disk is full`, with no put.

**Cause.** A purge compacted all tables, and only then waited for the old ones to go. The open snapshot kept them, so the data was on the disk twice.

**Fix.** With less free than it keeps back, the store waits for replaced tables to go before each compaction.

**Cost.** On such a disk a purge does the rest of its compactions after the snapshot has closed, and not beside it.

**Test.** `TestOnAFullDiskAPurgeCopiesLittleBesideASnapshot`: 2.6 MB of 8.4 are copied, and all without the fix.
