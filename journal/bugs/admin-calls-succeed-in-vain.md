# A late withdrawal and the start of a rolled-back re-key succeeded outside the command line

**How it showed.** A tester who worked as an operator found both in the commands. Their fixes left HTTP and the Go client as they were.

**Cause.** The control group takes both calls for repeats, and answers with the state.

**Fix.** The Go client, which gateways use too, turns those answers into `conflict`. That changes no entry's effect, so it holds at every floor. A withdrawal takes one more read, and its repeat by the caller gets `conflict` too. The audit trail still has such a start as `ok`.

**Test.** The tests of floors and of migrations in `client/admin_test.go`.
