// Package bench drives assistant turns against a store, from one process or many,
// checks every answer, and reports latencies and correct turns per CPU-second.
//
// # Latency and CPU
//
// In an open loop, turns are due at Poisson times. Latency runs from the time at which a call was due, so it
// includes the wait for a worker, the timer's lateness, failures and retries. A turn that has not begun 2 s
// after the end counts as unanswered.
//
// CPU time is the user and system time of the bench, every node and each gateway in use. The figure does not
// count if a server is down at either end, or its time has gone back. A restart early in a run may go
// unnoticed.
//
// # The checks
//
// Every answer is checked, in the load and the warm-up too. A record is confirmed once its put is
// acknowledged or any read has shown it. An answer is wrong in these cases:
//
//   - A name was never written, or a value is not the one put.
//   - A list's revisions do not fall, a record's revision changes, or a put ranks below one confirmed before
//     it began.
//   - A get misses a record confirmed before it was sent, or a list does without being full of newer ones.
//   - A read shows a record that was erased, or whose put was refused.
//
// A value ends with a checksum of its text and its name. A third of the gets ask for the newest record that
// their process has seen of the owner, a third for any live record that an earlier turn put, and a third for
// one that was loaded. The load ends by erasing each owner's newest record, so a store that ignored erases
// would show it at the head of every list. A put with an unknown outcome may appear or not, but once seen it
// must stay. Under compare records also expire, and none may go over 1.2 s early or show over 2 s late.
//
// The bench behaves like a release that uses the old names, so it keeps checking through a re-key of its
// namespace. Of every hundred erases in its own re-key, four erase a namespace and one an owner.
package bench
