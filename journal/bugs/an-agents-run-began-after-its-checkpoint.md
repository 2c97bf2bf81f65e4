# A JavaScript agent's run began only after it had read its checkpoint

**Found by** a tester of the clients and connectors. An agent of `createAgent` with middleware saved its input for an owner who had been erased after its `invoke`.

**Cause.** Such an agent is no runnable, and awaits `getState` before it calls its graph. The run began with the graph.

**Fix.** A run that follows a `getState` at once, with the same `configurable`, takes that read's call as its start.

**What failed.** The store first wrapped the agents' own methods, in both builds of `langchain`. That took its import from 0.7 s to 1.1 s, in one run on a busy machine, and left the bug in bundles, which cannot load a package by its name.

**Test:** "an agent's run begins at its invoke", its five siblings, and "a run that follows a read of its state at once begins with it".
