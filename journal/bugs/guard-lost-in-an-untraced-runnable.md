# The guard loses its run in a runnable of the program's own class

**How it showed.** A tester of the run guard found it on real processes. A subclass of `Runnable` called two graphs from its `invoke`. The second saved what the first had read of an owner who was erased in between.
The docs had promised that in Python the graphs inside one outer runnable share a run.

**Cause.** Such a class need not start a LangChain run, so nothing hands ours down.

**Fix.** From store floor 7 an owner's erase [closes the owner](../closed-owners.md), which ends this for that erase. For clearings and narrower erases it is a stated limit. The way round is to call it inside a `RunnableLambda`, which starts a run. TypeScript has the same gap, has no hook for a new subclass, and never promised this.

**What failed.** The store wrapped the `invoke`, `batch`, `stream` and `transform`, and their async twins, of each subclass from outside LangChain's core, LangGraph and LangMem.
A tester of the clients found two shapes that this missed, a method from a mixin and a plain function that returns a coroutine, and we covered those too. Then another tester of the run guard showed that it broke programs that had worked:

| Program | With the wrapping |
|---|---|
| A worker task that the runnable starts on its first call | It stayed in that call's run. After one erase, all 4 later jobs for that owner got `StaleEpochError`. |
| A generator method given to `RunnableGenerator`, `RunnableLambda` or a pipe | It was no longer a generator function: a `TypeError`, or a generator object as the result. |
| A subclass that puts another override before a mixin's method | The override was silently skipped. |

The last two took only the import of the store. That is worse than the bug, so the wrapping is undone.

A second attempt gave each function a wrapper of its own kind, reached a mixin's method through `super`, and ended the run with its call. It mended all three, and passed the marked Python test.
But a runnable whose one call serves many messages, as a chat's `transform` does, was then one run. Once its user had been erased, a later message's graph was refused, though it read afresh. That works today, and the store cannot tell it from the bug, so this was not kept.

**Tests.** `test_a_runnable_of_a_programs_own_class_saves_nothing_for_an_erased_owner`. `test_a_lambda_makes_a_runnable_of_a_programs_own_class_a_run` shows the way round.
The three tests with `a_programs_own_runnable` in their names fail with the wrapping.
