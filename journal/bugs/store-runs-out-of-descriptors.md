# A node ran out of descriptors, and blamed its disk

**How it showed.** With `ulimit -n 256` and 110 idle connections, a node stopped after about 300 MB with `the disk failed: ... too many open files`.

**Cause.** Only connections were rationed. Pebble kept up to 1,000 tables open, and every segment stayed open, twice if this run had written it.

**Fix.** Tables and segments each get a quarter of the descriptors that connections leave. A segment beyond that is opened for each read, which
needs no eviction, and so no count of readers. An append opens and closes its own. The commit log's 50 files and the 64 tables that Pebble insists on
do not fit in half of 256, so a node refuses to start below 1,024, and says so.

**Cost.** Two more system calls for each append, and for each read of a segment beyond the share.

**Tests.** `TestSegmentsKeepWithinTheirDescriptors` and `TestANodeRefusesToStartWithTooFewDescriptors`.
