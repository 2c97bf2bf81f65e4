# A run's listeners and callback handlers were unguarded

**Found by** a tester of the clients.

**How it showed.** An owner was erased during a run, and a handler of its end saved their facts again, in both languages.

**Cause.** Python's LangChain calls handlers outside the runnable's context. TypeScript's ends a graph in another context than it began in, and calls the handlers of all runs from one queue.

**Fix.** In Python each event of a callback manager is an errand of its run, also LangGraph's for interrupts. In TypeScript each start binds the handlers to its run. At first it copied their list, and a tester found that one which was added later missed the end.

**Cost.** A graph that a handler calls belongs to the run, so it fails too after an erase.

**Still open.** An asyncio worker that a handler starts now stays in the run for good, like one that a node starts. It looks just like a task that saves its run's summary, and freeing those would bring erased data back.

**Tests.** `test_callbacks.py`, and "nor can a run's callback handlers" in `runs.test.js`.
