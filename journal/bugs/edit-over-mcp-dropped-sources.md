# An edit over MCP dropped a memory's sources

**Found by** a tester of the listed bugs.

**How it showed.** A model saved a derived fact again, changed. The erase of its source then left the fact.

**Cause.** A put replaces the sources, and a model is never shown them.

**Fix.** `save_memory` with a key keeps the sources, as LangGraph's routes do. To start afresh, the model forgets the memory first.

**Test.** `TestAnEditKeepsAMemorysSources`.
