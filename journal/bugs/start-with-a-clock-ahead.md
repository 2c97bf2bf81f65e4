# One start with a wrong clock cost the memories and their backup

**Found by.** A reviewer of the documented limits. A tester then showed it on real processes.

**How it showed.** After 15 s with a clock 30 days ahead, the only backup was an empty one. Puts were refused with no word of the clock.

**Cause.** Backups were deleted by the date alone. A restore would also have taken the pulse from the future for a running cluster, refused the evidence, and named its own backups after the last wrong date.

**Fix.** The backup from before a leap stays for one retention of lease time, and a restore that names it undoes the leap. The refusal gives both times and that way out. [The design](../leaps-of-the-clocks.md) has the rest.

**Test.** Those in `internal/node/backup_leap_test.go`, `TestEvidenceFromWrongClocksKeepsItsOrderUnderACeiling` and `test_a_restore_undoes_a_start_with_a_clock_far_ahead`.

**The memories still expired,** until version 7 [asked for the time](../first-time-after-a-stop.md). See `test_a_start_with_a_clock_far_ahead_ends_no_memory`.
