# A joining node's ticket could be lost

**How it showed.** By reading. A power loss just after a first join could undo the rename of `member.json`. The node would draw a new
ticket and get a new id, and the cluster would keep a member that never comes.

**Cause and fix.** The directory was synced before the rename, and not after it. Now it is.

**Cost.** None: one sync has moved.

**Test.** `TestAReplacedFileIsSyncedBeforeItsNameAndItsNameAfter` in `internal/io/host` checks the order of the calls. No test cuts the power there.
