# A delete of runs missed those of JavaScript

**Found by** a tester of LangGraph in both languages. `delete_for_runs` returned, and left a run whose config had that `runId`.

**Cause.** LangChain hands a config's own `runId` down to nothing, and the saver looked only in `metadata` and `configurable`.

**Fix.** A call notes its `runId`, and a graph takes that of the nearest call that has one. An id that `streamEvents` makes up hides none. It costs no request.
Runs that were saved earlier have no trace of that id, so only their thread's delete removes them.

**Test:** "Python deletes a run by the runId in its config".
