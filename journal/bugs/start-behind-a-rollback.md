# A re-key that started as a rollback ended was given a retired namespace

**How it showed.** A start was repeated for as long as another migration was rolling back. It was then accepted, although it reused that one's names, and an erase took the wrong memories.

**Cause.** The leader checked the start against its applied state. The report that ended the rollback, and so retired its names, was logged just ahead of the call. A running dry run of the same name skipped the check.

**Fix.** The leader itself refuses a start while a migration is unfinished, unless it repeats that one. Starts and changes of policy take turns, each on a leader that has applied all earlier entries.

**Cost.** Such calls are logged one to a command. The leader's refusals of them are not in the audit trail.

**Tests.** `control.TestAStartBehindTheEndOfARollbackReusesNoName`, `control.TestAStartBehindADryRunOfItsNameReusesNoName`, `node.TestAPolicyAndARekeyAreCheckedOneAfterTheOther`.
