# Naming a backup let a restore with slow clocks revive expired memories

**Found by** a reviewer of [the restore that undoes a leap](../leaps-of-the-clocks.md), which had caused it.

**How it showed.** A cluster was stopped for two hours, in which a memory expired. A restore with `--backup` and clocks 90 minutes behind was accepted, and judged by a time at which that memory lived.

**Cause.** `--backup` counted as the operator's word that the clocks are right. But it is also given for a damaged or an unwanted newer backup.

**Fix.** Every restore refuses clocks that are behind the evidence, as in the release. Only `--clocks-were-ahead` undoes a leap.

**Test.** `TestNamingABackupExcusesNoClockThatIsBehind`.
