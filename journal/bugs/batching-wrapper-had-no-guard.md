# Behind LangGraph's batching wrapper, no run was guarded

**Found by** a tester of the clients. With an `AsyncBatchedBaseStore` around the store, a run saved a cleared user's text again, even under `resume`.

**Cause.** The wrapper's background task calls `abatch`, in the context in which the wrapper was made.

**Fix.** Within a run, the wrapper's methods call its `abatch` themselves. The stores in LangGraph's own packages, such as that for PostgreSQL, keep their queue.

**Rejected.** Noting the run with each queued operation. The task merges equal reads, and gives one error to all callers of a batch, so one user's refusal would fail the others.

**Cost.** Within a run, a program's own subclass gets one `abatch` for each call.

**Test:** `test_a_run_is_guarded_behind_langgraphs_batching_wrapper_and_fails_no_other`.
