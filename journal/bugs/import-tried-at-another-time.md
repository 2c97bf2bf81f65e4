# At store floor 3, an import was tried on another state than it applied to

**How it showed.** A reviewer found two cases on the in-process cluster. In each, a line that was older than an erase or than the live record passed the leader's trial, and then applied.
In one, the clocks had stepped back, so an entry ahead in the log had a later time than the trial. In the other, a renewal of the record was still in the log.

**Cause.** The trial waited only for the owner's writes, and ran at its own stamp. An entry applies at the latest time of those before it.

**Fix.** A trial runs at the latest time that is in the log. An import also waits for the owner's renewals, and further ones wait for it, so that neither starves.

**Cost.** Below floor 4, a renewing read can wait for one commit while its owner is being imported.

**Tests.** `TestAtFloor3AnImportIsTriedAtTheTimeOfTheEntriesAheadOfIt`, `TestAtFloor3AnImportIsTriedAfterTheRenewalsAheadOfIt`, `TestAtFloor3RenewalsAndAnImportTakeTurns`.
