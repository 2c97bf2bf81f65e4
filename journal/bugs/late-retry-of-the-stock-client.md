# The stock JavaScript client's late retry revived an erased memory

**Found by** a tester of the listed bugs.

**How it showed.** A put was applied, its connection hung for 65 s, and the owner was erased meanwhile. The second try saved the memory again.

**Cause.** The tries have no id, and a put was held against its like only for a minute after an erase. That assumed that each try ends within the gateway's 5 s.

**Fix.** From store floor 6 it is 10 minutes, as long as an idempotency key counts.

**Later.** From store floor 7 an owner's erase [closes the owner](../closed-owners.md), which ends this for that erase. For clearings and narrower erases it is a stated limit.

**No fix is exact for an open owner,** since a second try has the bytes of a new call. Any bound lets a later try through, and without one an erased value could never be saved again.
Take a put, an erase, and the same put at any later time. The program may have called it again, or the first reply may have been lost beyond a proxy while the client was paused. The gateway sees the same in both, and nothing that it answers reaches a client whose reply is lost. `TestAResentPutRevivesNothingHoweverLateItIs` shows that a closed owner refuses it.
Refusing a like put after any other write, too, would protect newer values, but refuse every program that sets a value back.

**Cost.** A deliberate put of the erased value needs an `Idempotency-Key` for 10 minutes.

**Tests.** `TestAResentPutIsRefusedForTenMinutesAfterAnErase`, `test_a_late_retry_of_the_stock_client_revives_nothing`.
