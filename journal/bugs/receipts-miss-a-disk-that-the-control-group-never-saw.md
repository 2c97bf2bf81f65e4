# Receipts miss a disk that the control group never saw

**Open. Found by** a tester of [the join without a control group](a-join-by-id-waits-for-itself.md). By `--peers` it shows on `623c70bf` too; that fix has opened it to `--join --id`.

**How it showed.** Among seven nodes, three of the five control voters and node 7 were down. Node 7 started on a new disk, copied its shards and stopped. Then all four came back on their own disks.
Each of 40 later erases got `purged`, while the new disk had the text. With the control group up, the receipts of node 7's shards waited.

**Cause.** Only the control group notes that a node has changed its disk, and it never heard of this one.

**No fix was tried.** The old store could take a new name once a peer tells it that it was superseded. But after a reboot it begins a higher generation by itself, and is never told.
So the peers would have to keep each generation's disk, and report a change, which is a new form on the wire.

**Test.** `test_receipts_wait_for_a_disk_that_ran_only_without_a_control_group` is expected to fail.
