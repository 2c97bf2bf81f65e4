# A run's guard outlived its run, and lost track of it

**How it showed.** After one erase, LangMem's background jobs reported three memories and saved none. A callback manager that was
configured once failed every later run of that user. The other way round, a run saved what had been erased under it: from a tool with
its own callbacks, from a subgraph of a graph without a store, and through a second store.

**Cause.** The store guessed the run from objects in its config, and none is both new for each outermost run and seen by all its parts.
A `Runtime` that no graph made has one shared writer. LangChain's configure hook also writes into a manager that the caller keeps.
In TypeScript a tool does not get the writer. And each client, or store, kept its own reads.

**Fix.** The run is made where LangChain begins one, and is inherited from there. Python wraps `get_child` of the run managers, which
belong to one run. TypeScript wraps the `run` of LangChain's `AsyncLocalStorage`, which ES and CommonJS copies share. A job of
LangMem's executor starts no runnable, and is known by its `Runtime`. A run keeps its reads by `owner_id`, and only its names by client.

**Cost.** One wrapped method of another library, in each language. The first put through a second client costs a get.

**Not taken,** by reading the libraries' source:

- Dropping only the shared writer. Each call of a LangMem job would be a run, so a job would save what was erased under it.
- Keying by `run_id`, which a caller may repeat, or by `RunControl`, which a server may share.
- Wrapping TypeScript's `runWithConfig`. A CommonJS LangGraph has its own copy.

**Tests.** In `test_runs.py`: the shapes and managers of `test_a_run_cannot_save_to_an_owner_erased_since_it_read`,
`test_the_guard_follows_a_run_to_a_second_store_but_not_to_another_cluster` and `test_each_of_langmems_background_jobs_is_a_run`.
In `runs.test.js`: "a second store saves" and "whose subgraphs, or whose tools, alone have the store".
