# One burst beside one full node had a shard's puts refused for 45 s

**Found by** a tester of the core.

**How it showed.** One disk of three was full. After 100 callers had each sent a put of 1 MB, a put of 10 bytes got `overloaded` for up to 45 s, though two nodes had 300 MB free.

**Cause.** Puts wait for the last of replicas that have [filled together](../disk-floor.md). A replica counted as filled once a burst had used up one heartbeat's allowance, however much it could spare.

**Fix.** It counts only if it can also spare less than an eighth of what it keeps back. To ask for no spare room at all would miss disks under a flood, since puts stop a little short of that.

**Test.** `TestABurstBesideOneFullNodeHoldsUpNoLaterPut`.
