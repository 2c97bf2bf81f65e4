# A restore held all of a shard's evidence in memory

**Since then.** Store version 5 fixed it: a restore reads its evidence a bounded part at a time. The test passes. [The notes that it then held](restore-holds-all-notes.md) were a bug of their own.

**Found by** a tester of operations, on real processes.

**How it showed.** A million puts had brought a deadline forward since the backup of one shard. Its restore into four shards was right, but took a node with `--memory-mb 256`
to 583 and 653 MiB. Without those notes it took 22 MiB.

**Cause.** Each loader fetches and decodes a part's whole journal (`backup/evidence.go`), and only then drops the places that it does not want. Four run side by side.

**A lead.** Read a few runs at a time, and drop those places as they come. A bound would also need the wanted notes to be merged, or read by place, and the proof of a restore rests on them.

**Test.** `TestARestoreTakesALongJournalInParts` showed it. It weighs the largest fetch, not the node's memory.
