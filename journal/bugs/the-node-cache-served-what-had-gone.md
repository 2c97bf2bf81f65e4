# The node cache served what had been erased or had expired

**Found by** a tester of the listed limits, and a reader of the design. In TypeScript, a run that began after a clearing got the text from the cache, and saved it again. In Python, a hit served an expired memory, and an entry knew nothing of a handed guard.

**Cause.** TypeScript had no view of the cache. Python's looked again only at derived items, and only at owners whose names it knew.

**Fix.** TypeScript has Python's view, put in where a graph picks its cache. In both, a hit needs every item that was read to have lived on, and one record of each thread. A run that knows an owner only by a handed guard leaves no entry.
In TypeScript the entries of a run that has read nothing keep LangGraph's keys and values.

**Cost.** A hit takes two requests for each owner, and one for each thread and each item that has been rewritten. In TypeScript a miss asks the cache twice.

**Tests:** `node-cache.test.js`, and `test_a_cached_node_serves_nothing_that_has_expired` with the two before it.
