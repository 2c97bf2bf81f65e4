# A late copy of a batch lengthened a record's life

**How it showed.** A keyed batch of a renewing get and a put applied. The same frame came again after its not-after time, as a copy that a
proxy has held would. It moved the record's deadline on, though nothing of a request may apply after that time.

**Cause.** So that a late repeat would get its first result, the node gave its renewal a new not-after time. It cannot tell such a repeat from a stray copy.

**Fix.** A late repeat gets its first result and renews nothing; its reads show the deadlines as they stand. The first attempt may have ended
before its renewal, though. So if the caller set no not-after time, the session answers `outcome_unknown`, and the caller's repeat renews.

**Not taken.** Failing the read with `not_repeatable`: a late repeat is promised its first result.

**Cost.** None in speed or format.

**Tests.** `node.TestALateRepeatThatRenewsGetsItsFirstResult` and `session.TestALateRepeatConfirmsNoRenewalUnlessItsCallerSetTheTime`.
