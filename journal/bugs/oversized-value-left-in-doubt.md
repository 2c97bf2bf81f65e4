# A value past its limit got `outcome_unknown`

**Found by** `TestEveryRoute` on a starved machine.

**Cause.** Only the node checked a value's size. The megabyte took so long that a second attempt left, and a refusal beside an unanswered attempt is in doubt.

**Fix.** The client refuses such a value itself. Every store version has that limit.

**Not taken.** To have nodes call all their checks of a request final. An older node may accept what a newer one refuses.

**Test.** `TestWhatNoNodeCouldReadIsRefusedAtOnce`.
