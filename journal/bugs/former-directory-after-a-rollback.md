# A directory that was left during a rollback was still believed

**How it showed.** On real processes, and in the node tests' cluster. Node 3 was rolled back to a binary without generations, caught up on an empty directory, and helped
to confirm writes. Upgraded again on its former directory, it had the generation that its peers knew, and elected a leader without those writes.

**Cause.** Mail that named no generation changed nothing in what the peers knew.

**Fix.** When such mail asks to rejoin, the peers end the generation that they know of that node.

**Cost.** A node that has rejoined any group while it was rolled back rejoins once more at its next upgrade.

**What is left.** A node that has never run with generations is known to have none. To doubt its store would keep released stores from
serving at once after their upgrade. Only the check of its ticket protects it.
`TestDirectoryThatWasLeftBeforeGenerationsLosesNoWrite` is expected to fail.

**Test.** `TestFormerDirectoryLosesNoWrite` in `internal/node`.
