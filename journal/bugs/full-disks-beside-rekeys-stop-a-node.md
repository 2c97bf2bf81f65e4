# A node stopped on full disks, beside re-keys and splits

**Probably fixed.** Two more runs of the seed stopped no node even before the fix, so nothing confirms it.

**Found by** a record of clients' requests under faults, with seed 402, in its mode of full disks, at `7b9317ba`.

**How it showed.** All disks were cut to 200 MB free under a flood of puts, while re-keys, rollbacks, splits and power losses went on. After 31 s one node of five exited with "the disk is full", as it wrote a table.
It had logged 28 s earlier that it sat out of six shards. It started again, and nothing was lost or answered wrongly.

**Cause.** Not traced. A node that sits out still writes back, compacts and installs snapshots, and a split had just given it a child shard.
The likely cause is [a backlog under a lowered floor](a-lowered-floor-lets-a-backlog-fill-the-disk.md): a purge that began at the cut would have ended after 30 s.

**Test.** `test_rekeys_and_splits_beside_mixed_requests_on_full_disks_stop_no_node` has five nodes on small disks, which another program cuts further. It has no power losses. `SEED` chooses another run.
