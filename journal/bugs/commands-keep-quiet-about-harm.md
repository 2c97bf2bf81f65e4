# Commands kept quiet about harm

**Found by** a tester who followed the manual as a new user would.

| How it showed | Cause | Fix |
|---|---|---|
| `restore --until` with a wrong time gave up 23,834 memories for good | Only the manual said that it is final | It needs `--yes`, and says how much time it gives up |
| The manual's `lethe export` for one user exported everybody | The sentence lacked `--owner` | It has it, and an empty owner is refused |
| `--field a=b --field a=c` took the last | The parser filled a map | It is refused |
| A migration at the floor offered a rollback | The command did not look at the floor | It warns at the start, also of a dry run |
| `certs --hosts NEW` dropped the former hosts | It printed no hosts | It prints them, and warns of those dropped |
| `can-stop` passed a removed id, and so did not guard its successor | A removed node holds no group | It fails |
| The status hid that receipts wait for a removed node | It knew only of former disks | It says so |
| An interrupted `bench --rekey` left its migration open in silence | An interruption's error is not printed | It prints the way to end it |
| `floor verify` passed an edited proof, and `reopen` a misspelt name | Neither can tell | Both say so |

**Cost.** A script with `restore --until` needs `--yes`.

**Tests.** `slips_test.go`, `TestARestoreUntilATimeUndoesABadWriteAndNoErase` and `TestSystemdDoesNotRestartARemovedNode` in `cmd/lethe`, and `status_test.go` in `internal/cli/show`.
