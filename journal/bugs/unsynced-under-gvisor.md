# Under gVisor the commit log was never synced

**How it showed.** A node under `runsc` confirmed 200 puts and an erase. Its ext4 was then shut down without a flush, and none of the
200 was there. On Linux itself all were.

**Cause.** A short frame is one asynchronous write, and only the request's `RWF_DSYNC` made it durable. Linux refuses a flag that it does
not know, and the test relied on that. gVisor ignores a request's flags.

**Fix.** The descriptor is opened with `O_DSYNC`, and the request's flag is gone. A frame that lengthens the file is followed by
`fdatasync`, so it uses a second descriptor without that mode, and is not synced twice.

A missing `--dir` was also made without a sync of its parent. `host.MakeDir` now does that for nodes as it did for backup targets.
That was found by reading: the journals of ext4 and XFS hide it.

**Cost.** One more descriptor.

**Tests.** `TestADirectWriteAsksTheKernelToSync` reads the mode of the descriptor that a request used.
`TestEachNewDirectoryIsSyncedIntoItsParent`.
