# A chain's stream began its run only when it was read

**Found by** a tester of the listed limits. In Python, 12 of 12 kinds of stream around a graph saved input from before a clearing that had come between the call and the first read.

**Cause.** Only a graph's own streams, and some classes' batches, noted the time of their call.

**Fix.** The streams and batches of every class of `Runnable` note it, also those of later classes. The runs that they begin take it as their start. That replaces the list of batches.

**What failed before.** [An earlier wrap of all classes](guard-lost-in-an-untraced-runnable.md) broke generator functions, the order of mixins and workers. This one wraps only what a class defines itself, passes for a generator function, and hands on a time that lapses with the call. A graph's own `stream` is a generator function again too. Our first version dropped what a reader sent or threw into a stream, which a comparison with plain LangChain showed.

**Cost.** Each chunk passes one more generator for each layer of a chain. A stream that is made ahead, over a lazy input, counts as begun then. `inspect.isfunction` is false for a wrapped generator method, and `pickle` takes one only when it is bound.

**Tests:** `test_a_chains_stream_begins_its_run_at_the_call` and the two after it. They replace a test that pinned the bug.
