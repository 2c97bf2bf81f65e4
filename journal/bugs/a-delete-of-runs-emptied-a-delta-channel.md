# A delete of runs emptied a DeltaChannel

**Found by** a tester of the savers' fixes. One graph made two turns, and a graph without its `DeltaChannel` made a third. `delete_for_runs` of the second passed, and the first turn was gone too, without an error. No release has this fault.

**Cause.** [The fix for undefined fields](a-prune-lost-a-thread-with-an-undefined-field.md) took a channel for a `DeltaChannel` only if the head after the gap had a counter for it. A head has counters only for its own graph's channels.

**Fix.** The delete again counts the `DeltaChannel`s of all live heads, and is refused. A reader that meets a gap, as after an erase with `part`, also looks at the nearest head before it.

**Cost.** A read of a thread with a gap and an empty channel opens one more head.

**Tests:** `test_a_turn_of_a_graph_without_the_delta_channel_hides_no_gap`, and its twin in `saver-keeps-turns.test.js`.
