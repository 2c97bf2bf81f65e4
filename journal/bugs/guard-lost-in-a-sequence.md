# TypeScript's guard lost its run in a sequence, and between chunks

**How it showed.** In `reads.pipe(saves).invoke(...)`, the second graph saved to an owner that was erased after the first had read. So did a
generator in a `RunnableLambda` that read, yielded and saved. Python refused both.

**Cause.** [A run begins](guard-of-a-run.md) where a runnable enters LangChain's `AsyncLocalStorage`. A sequence enters it only for each step, and a
stream anew for each chunk, so each of those was a run.

**Fix.** A sequence's `invoke` and `batch` begin the run, and a lambda's `transform` keeps it for all its chunks.

**Not taken.** Following the callback managers, as Python does: without a handler, TypeScript makes none.

The CommonJS build has classes of its own. A `.cts` module requires it, so a bundler follows that too, which it would not do for `createRequire`.
A bare `require` broke every ES bundle, which cannot load that build. A failure is now passed over. That was tried with esbuild, in both formats.

**Cost.** Three more wrapped methods in each build. The inputs of one `batch` of a sequence share a run. Loading both builds took the import of the store from 372 to 390 ms
to 449 to 588 ms, and from 75 to 87 MiB, in three runs each on a busy machine.

**Tests.** "nor can a sequence of graphs, or a function that streams" and "a sequence of the CommonJS build is one run", in `runs.test.js`.
