# The Python client with many threads stopped sending

**Found by** a developer, in one of six runs of `burst.py`. With 16 processes of 1,000 threads on four cores, it repeated in two of four: one had no good turn in the 14 s to its end, and one had not ended after 100 s.

**Cause.** A thread waits for one of 64 turns, and after a second goes ahead without one. Once a process fell that far behind, all its threads woke together. Each that waits
for the interpreter's lock wakes every 5 ms, which left no time to get ahead again. That account rests on the fix, and not on a profile.

**Fix.** The threads wait in line, and only the first has a timer. So they go ahead no faster than the process can run them.

**Test.** `test_threads_that_get_no_turn_do_not_all_wake_together`.
