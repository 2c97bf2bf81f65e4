# After one I/O error at its start, a lone node refused its own store

**How it showed.** A tester of the storage core had one `stat` of the store's folder fail. The node said that the store had gone on in another directory, named its own,
and stopped with `the store lacks writes`. So did every later start.

**Cause.** `isSameFile` dropped its errors, so the store differed from itself. The supposed original was locked, by this very process, and the store marked itself as left.
Likewise an unread `home` or `behind` counted as none, an unread `left` as a mark, an unread commit log as a changed one, and an unlisted folder as unchanged.

**Fix.** Only a file that is not there counts as absent. Any other error ends that start, and marks nothing. A store at its recorded path is compared with nothing.

**Cost.** A copy does not start while reads at its former path fail, as on a dead disk that is still mounted. The message says to delete `store/home` then.
A former path that is closed to this user still counts as empty.

**Test.** `TestAFailedReadAtAStartStopsOnlyThatStart`, whose errors are loops of links. The failed `stat` itself was injected with `strace`, outside the project's tests.
