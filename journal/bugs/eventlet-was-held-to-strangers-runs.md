# Under eventlet, a stranger's run refused ordinary puts, and `spawn_n` had no guard

**Found by** a tester of the guard's fixes, with eventlet 0.41.4. While any run was under way, a user could not list their memories, delete one and add one. And a run's `spawn_n` saved cleared text.

**Cause.** A green thread [belonged to every run](work-that-a-hub-started-had-no-guard.md), and under eventlet every request is one. `spawn_n` makes a plain greenlet, which that rule did not see.

**Fix.** If eventlet is loaded, both kinds get their run as they are spawned, as gevent's do. The store does not import eventlet. Each run looks whether the program has.

**Tests:** the two for eventlet in `test_beside_other_code.py`. They use a stand-in for its two ways to make a greenlet, since it is no dependency. The real one was run by hand, with `spawn`, `spawn_n`, `spawn_after` and a pool.
