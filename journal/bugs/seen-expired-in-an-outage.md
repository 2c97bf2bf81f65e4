# A restore brought back a record that was seen expired while the target was away

**How it showed.** With the target unreachable, a touch shortened a record's life and got `outcome_unknown`. The deadline passed, and a get found nothing.
The cluster was lost before the target was back. The restore had the record, with its old deadline. A policy that had not become `active` did the same.

**Cause.** The target holds the same bytes as if the touch had never come, so no restore can tell the two histories apart. Only the read could differ.

**Fix.** That read is refused. A node indexes the unshipped deadlines by owner, and the unshipped policies (`shard.Overdue`). An answer that shows an absence is held against the index
once it has been made. A read gets `unavailable`; a write that the log has refused, or a batch that has applied, waits for the target as an erase does. No entry changes, so this holds at every floor.

**Cost.** Reads were promised never to wait for the target, and some now do: an owner's lists from the moment such a deadline passes, and all lists that a new policy may cover, for the rest of the outage.
With the target up that is as long as one shipment takes. While a shard has unshipped deadlines, its reads that can show an absence take a mutex; at other times they pay one comparison. This was not timed.

**Not taken.**

- Applying the touch only after its evidence is shipped. It is promised to take effect at once.
- Refusing only the reads that met the expired row. The sweeper deletes it, and rows lapse without a trace.
- Holding a policy back in the control group until the pulse has it. Its order would part from those of the re-keys that it is bound to.

**What failed.** At first the refusal was one that a session retries. A real client tried for 10 s, and then named a follower's refusal as the cause. It is now final once the target has been away for 3 s.

A tester of this fix then found two gaps on real processes. A re-key into a capped namespace ends records though no policy changes, so all policies now count once a re-key has taken a step that the target lacks.
And a put with `if_revision: 0` shows an absence by succeeding, as an imported line's verdict does.

**Tests.** `TestWhatWasSeenExpiredInAnOutageOfTheTargetIsNotRestored`, `TestAWriteThatShowsAnAbsenceWaitsForItsEvidence` and `TestAPutThatAReKeyHasCappedWaitsForItsEvidence` in `internal/node`.
