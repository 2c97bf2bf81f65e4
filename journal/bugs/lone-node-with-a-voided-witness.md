# A cluster of one served an old copy, once another run had voided its witness

**How it showed.** A tester of membership upgraded a lone node on an old copy, on a machine where another node 1 had once run. It served, without a confirmed put and with an erased record, 4 of 4 on real processes.
The author of another fix then showed the same on the new binary alone, after a run from another directory at the same address.

**Cause.** To void a witness took away its word against the disk, as well as its word for it.

**Fix.** A lone node [heeds no other witness](former-directory-after-a-rollback.md). And a start that voids its witness still compares the store with the count that it held.

**Cost.** None was measured. A start that is killed between the voiding and the comparison loses that count.

**Tests.** `TestASoleVoterThatIsBehindAVoidedWitnessDoesNotOpen` and `TestAVoidedWitnessVouchesForNothing` in `internal/node`.
