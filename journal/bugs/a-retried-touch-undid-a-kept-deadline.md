# After a repair, the retry of a touch undid a shortened deadline

**Found by** a tester of fixes.

**How it showed.** A touch under an idempotency key made a memory last until erased. A later write gave it five minutes. A repair lost the first and kept the second, and the touch's retry made the memory last for ever again.

**Cause.** The [check of such retries](a-repair-forgets-the-keys-of-what-it-keeps.md) looked only at puts.

**Fix.** It looks at touches too, and takes the thread from the record that is touched.

**Cost.** For 10 minutes after a repair, a touch under a key takes a few more reads, and a new one of such a name or thread is refused too.

**Test.** `TestTheRetryOfALostTouchUndoesNoShortenedDeadline`.
