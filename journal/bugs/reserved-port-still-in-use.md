# A node of a development cluster found its own port in use

**How it showed.** Once, in a test beside others: `bind: address already in use`, on a port that the cluster had reserved.

**Cause.** The reservation listens on the port for a moment. A child that another goroutine starts then has a copy of that socket until it runs its program.
Beside four goroutines that start children, 62 of 3,000 reserved ports were in use.

**Fix.** The socket is shut down before it is closed, which ends it for all copies on Linux. It costs nothing.

**Test.** `TestAReservedPortIsFreeWhileOtherProcessesStart` in `internal/cli/dev`.
