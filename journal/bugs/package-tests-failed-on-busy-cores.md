# Tests of the packages failed on busy cores

**Found by** the fixers, and then by running the suites beside busy loops.

| Test | Cause | Fix |
|---|---|---|
| "a step may have more tasks than a batch has room for" | Its 1,100 saves begin together, and each has the client's 10 s, queue included. On a fifth of a core they took 13 s. | It and its neighbour use a client that waits two minutes. Neither judges speed. |
| Any Python test that first imports ADK's runner from an example | `runpy` was given a `Path`, so the running module's `__file__` was no string, and `inspect` failed on it. It showed only if a worker ran no other test of ADK before. | It is given a string. |
| "a saver is caught that sends a run's deletes of one thread at once" | The planted bug shows only if the deletes are answered out of order. On busy cores they were not. | Its test holds back the first reply if the deletes overlap. |
