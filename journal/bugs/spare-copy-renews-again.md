# A spare copy of a call renewed again after the call was answered

**Found by** the promise check (seeds 3003 and 3101) and a tester of the core. `0a752e6` has it too.

**How it showed.** A batch with a renewing read timed out in a paused gateway, and another gateway answered its repeat. The first then woke, and its copy renewed the records again,
even one that was saved after the answer. They were returned 5 s past the deadline that the caller had been shown.

**Cause.** A repeat must renew, since its first attempt may have ended between its writes and its renewal. Nothing told it whether that had happened.

**Fix,** from store floor 4. The remembered outcome holds the time of the batch's writes, and each attempt's renewal leaves alone a lifetime that has begun since.

**Not taken.** To count each attempt's renewal from that time. A repeat that comes minutes after a crash would then give minutes too little.

**Cost.** Eight bytes in such a batch's outcome.

**Still open** for a call that only reads, and below floor 4. A read has no id. Take two histories: in one a proxy delivers a copy of an answered read a second late, and in the other the app reads again a second later.
The cluster gets the same bytes at the same times, and must renew in the second. Only ids for reads, and a remembered outcome for each, could tell them apart; that is a change to the API and to every client.
The copy's not-after time bounds the harm, and nothing that has expired comes back. `TestASpareCopyOfAReadRenewsNothing` is expected to fail.

The same tester then showed that a batch's copy still renews an older record that has moved into its page. A flag for a finished renewal would end that, but a first attempt that finds nothing
would need an entry to set it, and the answer to a repeat would show a record that it has not renewed. It was not tried. `TestASpareCopyOfABatchRenewsNothingThatHasMovedIntoItsPage` is expected to fail.

**Test.** `TestASpareCopyOfABatchRenewsNothing`.
