# A delete of runs missed those whose id an outer call had

**Found by** a tester of the clients.

**How it showed.** With `{"run_id": id}`, the delete left the messages of `graph.with_retry()`, of `graph | step`, of a helper graph and of `update_state`.

**Cause.** LangChain hands that id down to nothing, and the saver took it only from a graph's own config.

**Fix.** The start of a chain or a tool notes it, and it goes down with the callbacks and into a pool's jobs. It is not kept on the run, which the inputs of a sequence's batch share.
A tester of that fix found that a helper under `astream_events` was still missed, since LangChain makes up an id there. Within a call that has one, we now make it up first, and so know to pass over it.

**Tests.** `test_a_run_is_deleted_by_the_id_of_a_call_around_its_graph`, and the one after it.
