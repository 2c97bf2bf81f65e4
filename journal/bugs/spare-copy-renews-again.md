# A spare copy of a call renewed again after the call was answered

**Since then.** Store version 5 fixed the rest: [a renewing read has an id](../renewal-ids.md). Both tests pass. Over plain HTTP that takes an `Idempotency-Key`.

**Found by** the promise check (seeds 3003 and 3101) and a tester of the core. `0a752e6` has it too.

**How it showed.** A batch with a renewing read timed out in a paused gateway, and another gateway answered its repeat. The first then woke, and its copy renewed the records again,
even one that was saved after the answer. They were returned 5 s past the deadline that the caller had been shown.

**Cause.** A repeat must renew, since its first attempt may have ended between its writes and its renewal. Nothing told it whether that had happened.

**Fix,** from store floor 4. The remembered outcome holds the time of the batch's writes, and each attempt's renewal leaves alone a lifetime that has begun since.

The tester then showed that a copy still renewed an older record that had moved into its page. So the log also remembers that an attempt's last renewal has applied. After that no attempt renews anything,
and a read that would show a record unrenewed gets `not_repeatable`.

**Not taken.** To count each attempt's renewal from that time. A repeat that comes minutes after a crash would then give minutes too little.

**Cost.** Eight bytes in such a batch's outcome, and a second remembered id if it renews anything. A true repeat looks like a spare copy, so it too loses a read whose page has gained an older record.

**Left at first** if the first attempt found nothing to renew. An entry only to remember that was tried. It doubled the entries and the time of a batch whose get misses, and on simulated full disks
a batch of such a get and an erase got `outcome_unknown`. `TestASpareCopyOfABatchRenewsNothingThoughItsPageWasEmpty` showed it. Below floor 4, what a renewal does and what is remembered are frozen.

**Left at first** for a call that only reads. `TestASpareCopyOfAReadRenewsNothing` showed it. The copy's not-after time bounds the harm, and nothing that has expired comes back.

One attempt had every copy carry the time at which its call reached the gateway, and leave alone a lifetime that had begun since. On real processes, none of four copies from a paused gateway then renewed again.
But a gateway knows only when it last saw its socket empty, so ordinary calls stopped renewing. Each of three reads 0.4 s after a put left the deadline as it was, and so did one of three that came 6 s after a put, at the end of a pause.
A record that expires early is worse than one that lives on.

No fix in the cluster alone is possible. Take two histories: in one a proxy delivers a copy of an answered read a second late, and in the other the app reads again a second later.
The cluster gets the same bytes at the same times, and must renew in the second. Only ids for reads, and a remembered outcome for each, could tell them apart; that is a change to the API and to every client, and was not built.

**Tests.** `TestASpareCopyOfABatchRenewsNothing`, `TestASpareCopyOfABatchRenewsNothingThatHasMovedIntoItsPage` and `TestARepeatEndsTheRenewalThatItsFirstAttemptBegan`.
