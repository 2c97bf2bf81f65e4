# A node that was upgraded on a directory or machine that it had left was believed

**How it showed.** A tester of membership found both on real processes. Under a released binary node 3 went elsewhere, and confirmed a put and an erase
while node 2 was down. It was then started on the new binary where it had been before, and elected a leader with node 2. The put was lost, and the erased record returned.

| It came back | Cause |
|---|---|
| On a former directory of the same machine | Witnesses were ordered by their times of change. On tmpfs a write to a mapped page leaves that time as it was. A witness that the new binary had recorded, under another address, was also passed over. |
| On a former machine, at its former address | Node 2 believed its hail, since it knew no generation that superseded rank zero. The released binary never sent there, so this was new. |

**Fix.** A store from before generations is trusted only where nothing suggests that its node has run elsewhere.

- At the new binary's first start on a witness, any other witness of that id voids it (`internal/io/witness/older.go`).
- At an unlisted address, a peer believes only [a store that it has watched](former-machine-with-a-rank.md).

**Cost.** One rejoin, which waits for every peer: at the upgrade if the folder has another witness of the id, even a stale one or another cluster's.

**Options that failed.**

| Option | Why not |
|---|---|
| Void only the earlier of two witnesses | The first fix. Nothing orders them. |
| Believe any store with a rank, and have one without rejoin when it moves | The second fix. A former machine may have a rank. |
| Tell a rank zero at an unlisted address that it is superseded | By reasoning: a founder behind a proxy has not moved, and would rejoin. A former machine would also displace the node's real store. |

[One case remains](former-directory-after-a-rollback.md).

**Tests.** `TestAWitnessThatAnOlderBinaryHasLeftIsVoid` in `internal/io/witness`. `TestAFormerMachineFromBeforeGenerationsIsNotBelieved` and
`TestAStoreFromBeforeGenerationsIsFoundOnANewAddress` in `internal/node`.
