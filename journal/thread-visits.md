# Which saves a thread's delete ends

A run may work on several threads, and delete some itself. A delete must end the graphs that hold that thread's messages, and no others.

| Tried | What failed |
|---|---|
| Every thread that the run has read guards every save | [A scratch thread's delete failed the run](bugs/delete-of-another-thread-fails-a-run.md). |
| The run forgets a thread that one of its nodes deletes | [A graph that was still running there lost its guard](bugs/nodes-delete-unguards-a-running-thread.md), and [a chain could not start over](bugs/saver-refuses-what-nothing-erased.md). |
| Visits | Chosen |

A *visit* is a run's use of a thread between its own deletes of it. A graph is bound to one as it is called, and hands it down to all that it calls. The first read and the anchor belong to the visit.
So a delete changes nothing that a graph is guarded by: later graphs just get a new visit. A delete from within the thread begins none, so a retry of that graph saves nothing.

The inputs of a sequence's `batch` share one run. Each has visits of its own, or one input's delete would spare another that was waiting.

**Cost.** No request more. A run may save, outside the thread, what it had read there before its own delete. Nothing tells that from the use of a scratch thread's answer.
