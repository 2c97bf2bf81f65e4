# TypeScript's guard lost its run in a sequence, and between chunks

**How it showed.** In `reads.pipe(saves).invoke(...)`, the second graph saved to an owner that was erased after the first had read. So did a
generator in a `RunnableLambda` that read, yielded and saved. Python refused both.

**Cause.** [A run begins](guard-of-a-run.md) where a runnable enters LangChain's `AsyncLocalStorage`. A sequence enters it only for each step, and a
stream anew for each chunk, so each of those was a run.

**Fix.** A sequence's `invoke` and `batch` begin the run, and a lambda's `transform` keeps it for all its chunks.

**Not taken.** Following the callback managers, as Python does: without a handler, TypeScript makes none.

That was too narrow. Two testers found the same in a branch, a map, a retry, fallbacks, a tool that yields and any `transform`. Now every class that LangChain
exports has its `invoke` and `transform` wrapped. In Python a tester found it only in a sequence's `batch`, for steps that get no config.

The CommonJS build has classes of its own. We first required it from a module that bundlers follow. That broke ES bundles twice: they cannot load that build,
and with a newer LangSmith they cannot even resolve it. Now only a program that requires the store gets that module. That was tried with esbuild, in both formats.

**Cost.** The inputs of one `batch` of a sequence share a run. Loading both builds took the import of the store from 372 to 390 ms
to 449 to 588 ms, and from 75 to 87 MiB, in three runs each on a busy machine.

**Tests.** `test_a_batch_of_a_sequence_is_a_run_also_for_steps_that_get_no_config`; "nor can the parts of…", "nor can a sequence of graphs, or a function that streams" and "a sequence of the CommonJS build is one run", in `runs.test.js`.
