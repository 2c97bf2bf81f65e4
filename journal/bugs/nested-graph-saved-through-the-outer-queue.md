# A nested JavaScript graph saved a deleted thread's text through the outer graph's store

**Found by** a tester of the guard's fixes. A node called a graph on another thread, and deleted that thread. The inner graph then saved a summary through the outer node's `config.store`.

**Cause.** The run's own delete ends only the graphs on that thread, and the context tells which graphs a put comes from. But `config.store` is a queue, which sends in the context of its own graph.

**Fix.** The queue's entry notes the graph's call with each operation, and the store holds a batch to all those calls.

**Rejected.** Holding the outer graph to every inner one that is under way. That would drop a supervisor's turn once it has deleted a running worker's thread.

**Cost.** Puts that share a batch with such a put are refused with it.

**Test:** `queues.test.js`.
