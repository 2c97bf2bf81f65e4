# A guard took hours to apply, on every replica and after each restart

**Who found it.** A tester of crashes and hangs.

**How it showed.** One put had a guard of 40 reads with 1,024 ancestors each. No owner was served for 50 s. With 500 reads it would have been hours. A long LangGraph run sent such a guard by itself.

**Cause.** The put's list of ancestors was copied for each one that was added. The meter counts only stored keys.

**Fix.** The list is copied once, so a logged entry has the same result, quickly. Each put that asked for other names also passed all bases of its name again, and now only the first does.
Two products remain: puts times the reads of their name, and names times re-keys. The leader counts both before it logs.
To count them as the entry applies would change what logged entries do, so that needs a new store version.

**Cost.** A request of over 2,097,152 such steps gets `too_large`.

**Tests.** `TestAGuardsAncestorsAreRestoredInLinearSpace` and `TestALeaderLogsNoGuardThatTakesTooManySteps` in `internal/store/shard`.
