# Tests of the packages failed on busy cores

**Found by** the fixers, and then by running the suites beside busy loops.

| Test | Cause | Fix |
|---|---|---|
| "a step may have more tasks than a batch has room for" | A save that was under way ran out of its 10 s. The client's queue does not count, so most likely the step's 1,100 tasks held up the event loop that long. | It and its neighbour use a client that waits two minutes. Neither judges speed. |
| Any Python test that first imports ADK's runner from an example | `runpy` was given a `Path`, so the running module's `__file__` was no string, and `inspect` failed on it. It showed only if a worker ran no other test of ADK before. | It is given a string. |
| "a saver is caught that sends a run's deletes of one thread at once" | The planted bug shows only if the deletes are answered out of order. On busy cores they were not. | Its test holds back the first reply if the deletes overlap. |

The first fix of that test wrote `new Lethe(url, options)`, as in Python, and failed again: the constructor dropped its second argument in silence, with any key or version in it. It now refuses one, which "an unknown option is refused" shows.
