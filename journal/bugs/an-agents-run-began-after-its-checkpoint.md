# A JavaScript agent's run began only after it had read its checkpoint

**Found by** a tester of the clients and connectors. An agent of `createAgent` with middleware saved its input for an owner who had been erased after its `invoke`.

**Cause.** Such an agent is no runnable, and awaits `getState` before it calls its graph. The run began with the graph.

**Fix.** The store wraps the agents' `invoke`, `stream` and `streamEvents`, in both builds of `langchain`. Loading those took the store's import from 0.7 s to 1.1 s, in one run on a busy machine.
A plain `import("langchain")` was not used, since a bundler fails on a package that is not installed. So a bundle still has the bug, and the README's row on untraced runnables names it.

**Test:** "an agent's run begins at its invoke", and its five siblings.
