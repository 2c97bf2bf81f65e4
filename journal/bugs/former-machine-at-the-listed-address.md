# A moved founder's former machine displaced the node that ran

**How it showed.** A tester of membership moved founder 3 on real processes, and left the others' `--peers` as they were. With node 2 down, the former
machine started its node again. Nothing was served, even after it had stopped, until node 2 returned. No data was lost.

**Cause.** A founder's mail also goes to its listed address. The former process thus saw the link's challenge and passed it, although its hail had
been refused. It then outranked the running store, which had to rejoin.

**Fix.** While a peer is heard on a detour, mail from another process of its id is dropped, unless that process has hailed from the same address (`fromFormerMachine`).

A second tester found that this lasted only until the real node paused or restarted, or node 1 restarted, 6 of 6. So such mail is now also dropped while any other neighbour is silent,
since its rejoin could not end then. A detour is kept in the identity, so it outlasts the process.

**Cost.** A founder that leaves its detour for yet another address is believed only after 1.5 s of silence. One that goes back to its listed address with another store or after a reboot waits until the peer hears
all its neighbours, or [for 5 s](founder-back-at-its-listed-address.md). If all are up and the real node pauses, the former machine still takes the id, with a rejoin.

**What is left.** After 5 s of silence the former machine takes the id even while a peer is down. `TestAFormerMachineDisplacesNoFounderThatPausesLong` is expected to fail.
Ignoring it without a bound was tried, and shut out a founder that had really gone back.

**Option that failed.** Send to the listed address only while the peer is silent. By reasoning: a founder behind a proxy is reached only there, and would be lost each time that it was heard.

**Tests.** `TestAFormerMachineAtTheListedAddressDisplacesNoFounderThatRuns`, `TestAFormerMachineDisplacesNoFounderWhileAPeerIsDown` and `TestFoundersGoBackToTheirListedAddressesTogether` in `internal/node`.
