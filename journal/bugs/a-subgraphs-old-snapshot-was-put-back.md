# A subgraph's old snapshot was put back after a clearing

**Found by** a tester of LangGraph in both languages. `update_state` with the config in `snapshot.tasks[0].state` saved a cleared user's draft again. Under `owner_from`, the config of a subgraph that had yet to begin also lacked its user.

**Cause.** Such a config has a namespace and no checkpoint's id, and only an id counted as a claim that something exists. The user's key was added only to bare configs, and not to nested snapshots.

**Fix.** Such an update first reads the root's state, in its own run. It may make the subgraph's first checkpoint only if the root still has that task, and its save needs the root's head to live. Nested snapshots get the user too.

**Rejected.** Asking only whether the root has a checkpoint would pass once the user has begun anew under the same thread id.

**Cost.** One more read of a state for each such update.

**Tests:** `test_a_subgraphs_old_snapshot_cannot_be_put_back`, `test_a_subgraph_that_has_yet_to_begin_is_updated_by_its_own_config`, and their twins in `threads-of-a-run.test.js`.
