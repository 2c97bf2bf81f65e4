# A prune made a thread with an undefined field unreadable

**Found by** a tester of LangGraph in both languages. A JavaScript state had a field whose reducer had given `undefined`. After a prune, or a delete of an earlier run, every read and every turn threw `NotFoundError`.

**Cause.** Such a channel has a version and no value, so LangGraph.js asks for its history, as for a `DeltaChannel`. The prune knew only the channels in `counters_since_delta_snapshot`, and emptied the ancestors. The readers took that for damage.

**Fix.** The prune, the delete of runs and both readers now go by those counters. Where the walk meets a parent that has gone, a channel that the child's counters lack was empty there. No data was lost, so threads that were pruned earlier open again.

**Rejected.** Counting the later heads' counters too would break a thread whose channel becomes a `DeltaChannel` after a prune.

**Cost.** A head without counters no longer shows that an erase of a part of its thread has taken its parent.

**Test:** "a thread with a reducer that has given undefined goes on after a prune", and after a delete of a run.
