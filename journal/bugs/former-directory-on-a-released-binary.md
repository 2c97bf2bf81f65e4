# A former directory or machine that started on a released binary was believed

**Since then.** What was left has gone, since [version 3 no longer serves beside this one](../window-of-versions.md). The test passes.

**How it showed.** A tester of membership found it on real processes. Node 3 was upgraded somewhere else, and confirmed a put and an erase while node 2 was down.
It then started where it had been, on the released binary, and elected a leader with node 2. The put was lost, and the erased record returned. Both peers ran the new binary throughout.

**Cause.** Mail without a generation counts, since a rollback must work. A released binary reads only its own witness, and nothing had voided that.

**Fix,** for an upgrade on a copy of the directory. Below floor 4, a start voids any other witness of its id whose count comes from the same start as its store's (`VoidOriginal`).
Each start draws its count at random, so that is the original's.

**Cost.** A return to the original waits once for every peer, even if the copy confirmed nothing. A lone node is exempt.

**Left at first.** `TestAFormerMachineOnAnOlderBinaryLosesNoWrite` showed it.

*Another machine that takes the address.* No fix keeps rollbacks. Take two histories, in both of which node 2 has met an upgraded node 3 and then stops, and node 3 confirms a write with node 1 or nothing is written.
In one, nothing is written, and node 3 is rolled back on its present directory. In the other, the write is confirmed, and node 3 starts on its former machine. Node 1 is down in both.
A released binary says nothing of its directory, and node 2 may have seen no entry that the former one lacks. So node 2 has the same disk and gets the same mail. It must serve in the first, and must not in the second.
Only a rejoin at every rollback would be safe, and then no node could be rolled back while another is down.

*Another machine and address, with stale `--peers`.* The same, with a founder behind a proxy in the first history: it has a detour too, and mail does not show which address it came from.

*The same machine,* if the node went to an empty directory, or the original ran again after it was copied. No count then tells its witness from another cluster's.

**An attempt that failed.** A node ignored mail without a generation from a peer whose generation it knew, until that peer asked to rejoin. The marked test then passed.
But a released binary with a good witness never asks, so a node that was rolled back on its own directory was ignored for good, and `TestTheLogSaysWhyANodeRejoinsAtItsUpgrade` failed.

**Options not taken,** by reasoning.

| Option | Why not |
|---|---|
| Void every other witness of the id | Each new node, as of `lethe dev`, would cost other clusters on the machine a rejoin at any floor, and a lone node its check for damage. |
| Drop mail without a generation while a detour holds | A founder that is rolled back behind a proxy would be ignored for ever. |
| Send nothing to the listed address while a detour holds | A founder behind a proxy is reached only there. |

**Test.** `TestACopyVoidsOnlyTheWitnessOfItsOriginal` in `internal/io/witness`.
