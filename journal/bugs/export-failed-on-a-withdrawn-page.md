# An export over a slow link failed if memories kept expiring

**Found by** a tester of the clients. Our gateway's recheck of slow replies had caused it.

**How it showed.** At 20 Mbit/s, with pages of 3 MB, `lethe export` ended with "unexpected EOF" every time.

**Cause.** The gateway cuts a reply short once one of its memories has gone. The command line took that for a dead gateway, and not for a reply that has lapsed.

**Fix.** It reads again, and an export then asks for smaller pages.

**Cost.** A command line of an earlier release still fails so behind a new gateway.

**Test.** `TestAReplyThatIsCutShortCountsAsLapsed`.
