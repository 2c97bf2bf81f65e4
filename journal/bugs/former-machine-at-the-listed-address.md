# A moved founder's former machine displaced the node that ran

**How it showed.** A tester of membership moved founder 3 on real processes, and left the others' `--peers` as they were. With node 2 down, the former
machine started its node again. Nothing was served, even after it had stopped, until node 2 returned. No data was lost.

**Cause.** A founder's mail also goes to its listed address. The former process thus saw the link's challenge and passed it, although its hail had
been refused. It then outranked the running store, which had to rejoin.

**Fix.** While a peer is heard on a detour, mail from another process of its id is dropped, unless that process has hailed from the same address (`fromFormerMachine`).

**Cost.** A founder that leaves its detour for yet another address is believed only after 1.5 s of silence. A peer that starts while both processes run may still
meet the former first. That one then takes the id, with a rejoin.

**Option that failed.** Send to the listed address only while the peer is silent. By reasoning: a founder behind a proxy is reached only there, and would be lost each time that it was heard.

**Test.** `TestAFormerMachineAtTheListedAddressDisplacesNoFounderThatRuns` in `internal/node`.
