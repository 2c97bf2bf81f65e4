# Python's guard lost its run in a runnable of the program's own class

**How it showed.** A tester of the run guard found it on real processes. A subclass of `Runnable` called two graphs from its `invoke`. The second saved what the first had read of an owner who was erased in between.
The docs had promised that in Python the graphs inside one outer runnable share a run.

**Cause.** Such a class need not start a LangChain run, so nothing handed ours down.

**Fix.** The store wraps the `invoke`, `batch`, `stream` and `transform`, and their async twins, of each subclass from outside LangChain's core, LangGraph and LangMem, whether it is defined before the import or after.
A generator is in the run only while it makes a chunk. A tester of the clients then found two shapes that this missed, which it now covers: a method from a mixin, and a plain function that returns a coroutine.

**Cost.** One more frame in each such call, which was not timed. Such a generator takes no `send`.

**Limit.** TypeScript has no hook for a new subclass, and never promised this.

**Tests.** `test_a_runnable_of_a_programs_own_class_is_a_run` and `test_whoever_takes_its_chunks_is_outside_a_runnables_run`.
