# A run was not held to every conversation that it had read

**Found by** a tester of LangGraph in both languages, in four forms. Each saved the text of a deleted conversation.

| Form | Cause | Fix |
|---|---|---|
| A Python supervisor saved what a graph on another thread had told it. | Within a graph, only the threads around the caller counted. | All of the run's threads count. Only its own delete excuses one. |
| A Python run saved what it had got from `export`, `list(None)` or `threads`. | Those made threads without a run. | A thread has no default for its run or its surroundings. |
| A JavaScript node saved after its own run had deleted its thread. | Only the saver passed the enclosing graphs' reads to the sender. | The run supplies them to every guard, and the argument is gone. |
| A worker brought a thread back with a queued turn. | A resumed run judged a thread's delete by its own start. | It judges from the guard's epoch. The guard names the threads that its run has started over. |

The first three have one root: each call site chose what was guarded, and the default was the weaker.

**Cost.** A Python run now fails if another deletes a thread that it has only listed or read, as in JavaScript. Each thread that it lists costs one more request if the owner has had an erase.

**What was left,** a thread's delete between a run's start and its first read, is [fixed but for a worker's clock](a-handed-guard-missed-an-early-delete.md).

**Tests:** `test_threads_of_a_run.py` and `threads-of-a-run.test.js`.
