# From far away, a list to a slow pipe failed and an export crawled

**How it showed.** A tester of the command line put a delaying proxy before the gateway. At a round trip of 80 ms, `lethe list --limit 1000` to a slow reader ended with "each reply lapsed", though nothing had changed.
At 550 ms an export to a fast pipe wrote 43 lines in 40 s. [The fix for slow pipes](slow-pipe-gets-erased.md) had caused both.

**Cause.** The list was checked in ten requests in a row, which all had to be valid at one moment. The export renewed after any line once less than 250 ms was left, which from that far was so on arrival.

**Fix.** The list is checked in one request. The export renews early in the last third of the validity that it had on arrival.
Afterwards the list was whole at 80 and 150 ms, and the export took 4.3 s (4.1 s before the fix for slow pipes; one run each).

**Beside it.** Output also stops short if a memory was only rewritten and the owner has had any erase, since nothing then shows that the earlier value was not erased. The message claimed an erase or expiry. It and `docs/reference/cli.md` now give this cause too.

**Cost.** A check is one reply as large as the list's. From far away, a long line has less time to be finished before its memory must be got again.

**Tests.** `TestALapsedListIsCheckedInOneRequest` in `internal/cli/remote`, and `TestRepliesWithLittleValidityLeftStillYieldManyLines` in `internal/cli/transfer`.

A tester of this fix found that the one large check passed a confined key's rate. It now rests and asks again, up to ten times (`TestACheckWaitsOutAKeysRate`).
