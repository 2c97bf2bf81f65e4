# A bundle that left the package outside put a deleted conversation back

**Found by** a tester of the clients. A bundle held LangGraph.js, and `@lanternway/lethe` was external. `Command({ resume, update })` on a deleted thread saved the old messages again.

**Cause.** The package wraps the installed LangGraph, and the app ran the bundle's copy. So the saver never learned that the call resumed, and took it for a first turn.

**Fix.** The saver refuses the run of a graph that it has not wrapped. It knows a run's read by the `writer` in its config. Nothing leads from there to the graph's class, so it cannot wrap that late.

**Cost.** Such a build fails at its first run, and must bundle both packages or neither.

**Test:** `support.test.js`.
