# A first join gave up during an outage

**How it showed.** A new node exited after 30 s while the control group had no majority.

**Cause.** It made one attempt, and took a cluster that was slow for one that was not there.

**Fix.** `internal/io/join/first.go`. Once any node in `--join` has answered, even with a refusal for want of a time, it tries for ever, and logs the cause after each 5 s.
A wrong key still ends it at once. An address at which no node answers still ends it within 30 s, and now shows in the log after 5.

**Cost.** None. If every node in `--join` is down for those 30 s, that cannot be told from a wrong address.

**Test.** `TestAFirstJoinOutlastsAnOutageButNotAMistake` in `internal/io/join`.

**Found by.** The check of the promises, on real processes.
