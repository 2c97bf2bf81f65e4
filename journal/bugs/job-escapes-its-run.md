# A LangMem job lost its run, or took another's

**How it showed.** A tester of the clients found both on real processes. A node submitted a job with a config of its own, and the job saved what the run had read of an erased owner.
And two executors that shared one config swapped their runs, with the same result. A call of the store in a job's callback raised `AttributeError`.

**Cause.** The guard guessed at a job's run from the worker's config, which has no trace of the submitter, and which LangMem changes in place.

**Fix.** `submit` is wrapped. It gives the job a copy of the config that names the run. The guess is gone.

A tester of this fix found that the manager itself starts no run, so that it was unguarded under a branch or a retry, as a retriever was. Both are wrapped now.
And a job's own run now counts before that of a config which was kept from an earlier one.

**Cost.** Where LangMem is installed, the store imports it: 0.3 and 0.5 s in two runs on a busy machine. A hook on later imports would save that, with more machinery.

**Tests.** `test_a_call_of_langmems_manager_is_a_run`, `test_a_retriever_is_a_run`, `test_a_job_is_held_to_the_run_that_submitted_it`, `test_jobs_that_share_a_config_do_not_share_a_run`, `test_the_store_works_in_a_jobs_callback`.
