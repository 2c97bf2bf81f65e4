# What Pebble does when the disk fails

**Problem.** A full disk, a failed sync or a corrupt file must stop a node with a clear message. Pebble
2.1.7's source says otherwise:

| Failure | Pebble |
|---|---|
| Log write | panics with the commit mutex held, so the next commit hangs |
| Log close or creation | panics while a deferred `Unlock` is pending on an unlocked mutex: a fatal error, which `recover` cannot catch |
| Log sync, manifest write | `Logger.Fatalf` |
| Flush, compaction | retries without pause; commits stall once memtables or L0 fill |
| Corrupt block | returns an error, and by default `Fatalf` |
| Damaged manifest record, missing log | **opens without an error** |

## Failed writes

Options: `recover` around each call (fails on the second row); a file system that pretends success
(Pebble then reads tables that do not exist); a file system that records the error and parks the
goroutine. The last was chosen. Pebble never sees a failed write, and the disk stays as a crash would
leave it, which is the state that recovery is tested on anyway.

The price is that a `Commit` waiting for the disk at that moment never returns. Running each commit on
another goroutine would mend that, at a thread wake-up for each log entry (not measured). Instead the
server watches `Store.Failed` from outside the node's loop and ends the process.

## Silent gaps

The manifest's reader takes a bad record for the end of the file. If that record was a flush, the table
is dropped, its log is already gone, and later logs replay on top. The store then lacks commits from the
middle, while its sync counter and applied indexes are current, so no rejoin rule would notice.
`TestDamageIsNoticed` flips bits in, cuts and deletes every file. Without a guard it got a store that
held the last batch but 816 of 1,334 keys.

Each commit now sets a numbered key and deletes the one before, so a gap leaves an extra key. The first
version wrote one such link for each log file. The same test broke it in 2 of 15 runs: the second link
deleted nothing, so its loss left no trace. It would also have missed the lost tail of a log. A link in
every commit is simpler, and took a three-key commit from 4.4-5.0 µs to 5.0-5.3 µs (three runs each, on
a shared 32-core machine).

A trap in testing: Pebble's `errorfs` does not wrap reused logs, so errors aimed at them never fire.

## Rebuilding

A `--rebuild` flag could stay in a service's command line and wipe the disk at every start, and an
automatic rebuild could empty two replicas at once. So it is a one-off command, `lethe node discard`.
A marker file keeps a supervisor from restarting a store that is known to be damaged.
