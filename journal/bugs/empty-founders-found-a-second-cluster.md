# Founders with empty disks found a second cluster

**Found by** a tester of the core.

**How it shows.** The founders' zone came back with empty disks, one in each group. They founded a new cluster within a second, and their gateways called live memories missing. With TLS that cluster has no keys, and the zone just stays out.

**Cause.** An empty founder takes the control group's voters from `--peers`, and logs a genesis once they have answered each other. The running cluster's mail is a stranger's, and is dropped.

**Open.** No fix has been tried. Listening for that mail first would catch most cases, but not a partition. Founding only on an operator's word would change every install.

**Test.** `test_founders_with_empty_disks_found_no_second_cluster` is expected to fail.
