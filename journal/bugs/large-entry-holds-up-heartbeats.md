# On slow links a large entry deposes its leader

**Since then.** Store version 5 fixed it: heartbeats and votes pass bulk on a connection of their own. The test passes.

**How it showed.** A tester of the core limited each node's link to 50 Mbit/s, and sent batches of 7 MB. In 25 s there were 30 to 39 new leaderships, and at most two batches were saved.
At 100 Mbit/s, or with batches of 1 MB, there were none.

**Cause.** An entry is one frame on the only connection between two nodes, and heartbeats wait behind it for longer than a promise lasts.

**No fix has been tried.** Large frames on a second connection would be overtaken by the appends that follow them, and Raft would then send them again.
Heartbeats need a connection of their own, which doubles every node's connections.

**Test.** `TestALargeBatchIsSavedOverSlowLinks` showed it.
