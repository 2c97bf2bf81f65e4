# A renewing list took itself for its own repeat

**Who found it.** It was a known issue.

**How it showed.** Beside erases of sources, a renewing list under a new idempotency key got `not_repeatable`.

**Cause.** If a record has gone between a read and its renewal, and may have expired, the node reads again. But the renewal's entry had ended the read, so the record that took the free place could not be renewed.

**Fix.** From store floor 6, an entry that misses a record leaves the read open. The node then reads again, or ends the read with a second entry before it answers.
A first try carried each record's ancestors along, to tell an erased source from an expiry. That left real expiries refused, and could hold 64 KiB for each record.

**Cost.** One more entry for a renewing read whose record was replaced or erased meanwhile.

**Tests.** `TestAReadThatMissedARecordEndsOnlyWhenItIsAnswered`, `test_a_renewing_list_is_served_at_its_first_try_beside_erases_of_sources`.
