# Three commands exited with 0 and had done nothing

A tester who worked as an operator found them.

| How it showed | Cause | Fix |
|---|---|---|
| `receipt --owner ""` passed anyone's receipt | An empty flag was taken for none | A flag that is given is checked, and an empty owner is refused |
| After a rollback, the same `migrate start` printed the old result, as the status had advised it to be run | The control group takes it for a repeat, and the command failed only on `refused` | It also fails on `rolling_back` and `rolled_back`. It and the status say to take a new name. |
| A `floor withdraw` after the raise had finished printed the new floor | A withdrawal succeeds when there is no raise | The command reads the target first, and fails unless the floor ends up below it |

**Not chosen.** Refusing these calls in the control group. It cannot tell them from the repeat of a call that it has applied, which must get no refusal.
So over HTTP they still succeed, and their replies have the true state and floor.

**Cost.** A second `floor withdraw` fails, though the first has worked.

**Tests.** `TestMemoryCommands`, `TestAStartThatWasRolledBackFails`, `TestRaiseNamesItsHoldoutAndLocksNoOneOut`, `TestAWithdrawalThatItsRaiseOvertakesFails`.
