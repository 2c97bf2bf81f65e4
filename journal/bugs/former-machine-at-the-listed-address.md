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

**The rule since.** The bound of 5 s is gone: silence never changes which machine is a node. A founder that has really gone back is heard once the missing peer
returns, or once `declare-lost` asks to bar that peer, which then waits up to 1.5 s to hear it. The price is that such a founder waits out a cut between its two peers.

**Option that failed.** Send to the listed address only while the peer is silent. By reasoning: a founder behind a proxy is reached only there, and would be lost each time that it was heard.

**Tests.** `TestAFormerMachineAtTheListedAddressDisplacesNoFounderThatRuns`, `TestAFormerMachineDisplacesNoFounderWhileAPeerIsDown` and `TestFoundersGoBackToTheirListedAddressesTogether` in `internal/node`.
