# TypeScript's guard lost its run in a sequence, and between chunks

**How it showed.** In `reads.pipe(saves).invoke(...)`, the second graph saved to an owner that was erased after the first had read. So did a
generator in a `RunnableLambda` that read, yielded and saved. Python refused both.

**Cause.** [A run begins](guard-of-a-run.md) where a runnable enters LangChain's `AsyncLocalStorage`. A sequence enters it only for each step, and a
stream anew for each chunk, so each of those was a run.

**Fix.** A sequence's `invoke` and `batch` begin the run, and a lambda's `transform` keeps it for all its chunks.

**Not taken.** Following the callback managers, as Python does: without a handler, TypeScript makes none.

**Cost.** Three more wrapped methods, of the ES build only. The inputs of one `batch` of a sequence share a run.

**Still open.** The CommonJS build has classes of its own. Requiring it too would load LangChain twice in every program, and fail in a bundle; that was not coded.
"a sequence of the CommonJS build is one run" is expected to fail.

**Test.** "nor can a sequence of graphs, or a function that streams", in `runs.test.js`.
